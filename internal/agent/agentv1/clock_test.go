package agentv1

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/ferry/internal/move/control"
)

func TestAGrantThatIsHeldUpDoesNotWidenItsWindow(t *testing.T) {
	tests := map[string]struct{ answerTook, grantTook time.Duration }{
		"nothing is held up":            {},
		"the grant is held up":          {grantTook: 5 * time.Minute},
		"the last answer was held up":   {answerTook: 5 * time.Minute},
		"it comes after its window too": {answerTook: time.Second, grantTook: time.Hour},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				agent := NewClock()
				controller := &clockReader{}
				for _, took := range []time.Duration{time.Millisecond, test.answerTook} {
					answer := http.Header{}
					stamp{agent.run, time.Since(agent.started)}.writeTo(answer)
					time.Sleep(took)
					controller.hear(answer)
				}

				meant := control.Window{Opens: time.Now().Add(time.Minute), Closes: time.Now().Add(20 * time.Minute)}
				grant := GrantOf(control.Grant{Deadline: meant.Closes, Turn: &meant}, time.Now())
				request := http.Header{}
				controller.stamp(request)
				time.Sleep(test.grantTook)
				got := grant.Control(agent.SentAfter(request, time.Now()), time.Now())

				if early := meant.Closes.Sub(got.Deadline); got.Turn.Opens.Before(meant.Opens) || got.Turn.Closes != got.Deadline || early < 0 || early > time.Second {
					t.Errorf("the controller meant %v, and the source keeps to %v", meant, got)
				}
			})
		})
	}
}
