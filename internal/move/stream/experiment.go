package stream

import "os"

// Design chooses among the ways of keeping queues short that are being compared.
var Design = os.Getenv("FERRY_QUEUE_DESIGN")
