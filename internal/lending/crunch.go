package lending

import (
	"math"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/host"
)

const (
	// Kills are first considered once the speed that would keep the promise reaches patience, or it would be past
	// saving in closing seconds. Until then, containers that end by themselves may make them needless.
	patience = 0.37
	closing  = 6
	// killFee is what a kill costs beyond its victim's work, in core-seconds.
	killFee = 30
	// ending sizes how many more survivors are kept because some will end by themselves: a tenth if there is time,
	// and none once they need half of their speed.
	ending = 0.4
)

// crunch is a node whose containers are too slow for each to get a third of every minute. Killing some speeds up the
// rest. The later that comes, the more it takes, but the dip may pass first.
type crunch struct {
	speeds     *minute // That containers had.
	containers []host.Container
	size       Size
	oldest     time.Duration // The greatest of their ages.
	cores      float64       // What the survivors can count on.

	held     grant.MilliCPU
	speed    float64 // Until there are kills.
	clearing float64 // The seconds that it may take victims to go, during which the rest gain nothing.
}

// victims returns the containers to kill now, if any. hope is the cores that batch may go on having, and hazard is the
// chance in each second that the dip passes.
func (c *crunch) victims(hope, hazard float64) []int {
	all := total(c.containers, c.size)
	if all.CPU == 0 {
		return nil
	}
	c.held, c.speed = all.CPU, hope/all.CPU.Cores()
	c.clearing = KillTime(all.Memory).Seconds() / (victimCores(0) + c.cores)
	need := c.needed(0)
	if need <= c.speed || need < patience && c.needed(closing) <= 1 {
		return nil
	}
	victims, loss := c.reach(need)
	for wait := 1; hazard > 0 && need <= 1 && wait < minuteLen; wait += (wait + 1) / 2 {
		need = c.needed(wait)
		if _, later := c.reach(need); later*math.Exp(-hazard*float64(wait)) < loss {
			return nil
		}
	}
	return victims
}

// needed looks at every minute that has begun, and can still be saved. It returns the speed that the survivors must
// get if the kills come after so many seconds more. That is infinite if it would be too late by then.
func (c *crunch) needed(wait int) (need float64) {
	var had float64
	late := float64(wait) + cpuNotice.Seconds() + c.clearing
	for past := range min(int(c.oldest/time.Second)+2, minuteLen) {
		left := float64(minuteLen - past)
		switch after := left - late; {
		case had+left < owedAtLeast:
		case after > 0 && had+c.speed*late+after >= owedAtLeast:
			owed := owedAtLeast + (owedPlanned-owedAtLeast)*min(1, left/(2*closing))
			need = max(need, min(1, (owed-had-c.speed*late)/after))
		case wait > 0 && had+c.speed*left < owedAtLeast:
			return math.Inf(1)
		}
		had += c.speeds.ago(past)
	}
	return need
}

// reach returns the victims that bring the rest up to a speed, and what killing them costs, in core-seconds.
func (c *crunch) reach(speed float64) (victims []int, loss float64) {
	victims = Victims(c.containers, grant.Resources{CPU: c.held - milli(c.cores/speed*(1+ending*max(0, 1-2*speed)))}, c.size)
	for _, i := range victims {
		loss += c.containers[i].CPU.Seconds() + killFee
	}
	return victims, loss
}
