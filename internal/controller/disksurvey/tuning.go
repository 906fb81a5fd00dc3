package disksurvey

import "time"

// These are guesses.
const (
	// A survey asks surveyBatch hosts at once, and each has surveyTimeout to list its labels.
	surveyBatch   = 256
	surveyTimeout = 2 * time.Second

	// surveyDirs is how many directories a survey names, for hosts that confine their guests to none.
	surveyDirs = 256
)
