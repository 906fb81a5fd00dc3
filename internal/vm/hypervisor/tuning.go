package hypervisor

import "time"

// AnswerTimeout is how long a driver waits for its hypervisor to answer. It is a
// guess: a stand-in pauses in 0.2 ms, and QEMU's device state takes 8 ms.
const AnswerTimeout = 2 * time.Second
