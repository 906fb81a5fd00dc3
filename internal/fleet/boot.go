package fleet

import "time"

// LongestBoot is how long a guest that has sent no frame counts as booting. It is a guess.
const LongestBoot = time.Minute
