package steps

import "time"

// All of these are guesses.
const (
	// lateAnswerTimeout is how long past its deadline a step's answer is waited for.
	// The judge will want to know that it was late, and what it was.
	lateAnswerTimeout = 30 * time.Second

	// notYetTimeout is how long a recover waits for Ferry's "not yet" to become a yes.
	notYetTimeout = 15 * time.Second

	// safeTimeout is the same for a power_off. It is as long as `ferry drain` waits.
	safeTimeout = 20 * time.Second

	// bootTimeout is how long a rollout's command waits for its hosts. The judge excuses no longer.
	bootTimeout = 20 * time.Second

	// moveStartDelay is how long a move that was being set up, when the last
	// controller went, may still take to begin.
	moveStartDelay = time.Second

	// bounceRetryDelay follows a move that did not commit. Without it, one short
	// fault would see all the rest of a bounce refused.
	bounceRetryDelay = 200 * time.Millisecond

	// rescheduleDelay lets the hosts tell a wiped store of their VMs, before a schedule is given again.
	rescheduleDelay = 2 * time.Second

	bounceProgressInterval = 2 * time.Second
)
