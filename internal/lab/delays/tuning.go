package delays

import "time"

// lookInterval is a guess. A look reads two small files for each thread.
const lookInterval = 50 * time.Millisecond
