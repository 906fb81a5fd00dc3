package job

import "time"

// Tuning: no promise depends on these numbers, and all of them are guesses.
const (
	// A job's moves must end answerMargin before its deadline, which leaves two turns of
	// the runner's loop to answer in. A very short job gives up only a twentieth of its time.
	answerMargin        = 200 * time.Millisecond
	answerMarginDivisor = 20

	// A preparation for a set time begins leadFactor times its estimate before that time, and
	// leadMargin more. That leaves time to copy everything twice, and for an operator to react.
	leadFactor = 2
	leadMargin = 30 * time.Minute

	// maxDoneWhileCopying is the most of a move that counts as done before it has ended.
	maxDoneWhileCopying = 0.95
)

// Bounds on what the ledger stores. A new leader reads all of it, at about 400 bytes a task.
const (
	keptJobs          = 1000
	keptTasks         = 12_000 // ten drains of a full rack
	keptAttempts      = 16     // of one task
	keptInterventions = 100    // of one job, whose cap a script may set every second

	// A job's report has a chart of what its bottleneck carried.
	maxSamples        = 300
	minSampleInterval = 250 * time.Millisecond
)
