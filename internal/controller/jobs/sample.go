package jobs

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
)

const (
	sampleEvery = 250 * time.Millisecond
	mostSamples = 300
)

// sample notes how much the job has sent over its bottleneck, if a sample is
// due. The older a job, the further apart they are.
func (j *job) sample(s snapshot, now time.Time, last bool) {
	at := now.Sub(j.started)
	if n := len(j.samples); n > 0 && !last && at-j.samples[n-1].At.AsDuration() < max(sampleEvery, 2*at/mostSamples) {
		return
	}
	crosses := plan.Crosses(s.Fleet, &j.Job, j.promise.GetBottleneck())
	var carried int64
	for _, t := range j.tasks {
		for _, a := range t.attempts {
			if crosses(a.From, a.To) {
				carried += a.Sent
			}
		}
		if t.attempt != nil && crosses(t.From, t.To) {
			carried += int64(t.Sent)
		}
	}
	if len(j.samples) >= mostSamples {
		var thinned []*ferryv1.Sample // a new slice: readers may hold the old
		for pair := range slices.Chunk(j.samples, 2) {
			thinned = append(thinned, pair[0])
		}
		j.samples = thinned
	}
	j.samples = append(j.samples, &ferryv1.Sample{At: durationpb.New(at), Carried: carried})
}

// describeWhole tells all there is to tell of the job.
func (j *job) describeWhole() *ferryv1.Job {
	whole := j.describe(j.tasks)
	whole.Samples = slices.Clip(j.samples)
	return whole
}
