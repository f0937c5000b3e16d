package limits

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	reportInterval = time.Second
	reportLifetime = 3 * reportInterval
	// A process that does not wait is given headroomFactor times what it has used.
	headroomFactor = 1.25
	// Beyond maxExactCount processes, a cap is divided once per divisionInterval instead of at each report.
	maxExactCount    = 32
	divisionInterval = 100 * time.Millisecond
)

// Divider divides each cap among the processes that use it, by max-min fairness. The control leader has one in
// memory, which the next reports fill again after a failover. The zero value is ready.
type Divider struct {
	mu        sync.Mutex
	divisions map[subject]*division
}

type division struct {
	reports map[uint64]report
	// time and limit are those of the last division.
	time  time.Time
	limit *controlpb.Limit
	// A process gets its demand up to the level, and the surplus.
	levels, surpluses [resourceCount]float64
}

type report struct {
	use  *controlpb.LimitUse
	time time.Time
}

func getDemand(use *controlpb.CapUse) float64 {
	if use.GetWaitingCount() > 0 {
		return math.Inf(1)
	}
	return use.GetRate() * headroomFactor
}

// ShareLimits answers the report of a process. Each share names the limit of which it is a part.
func (d *Divider) ShareLimits(
	limits []*controlpb.Limit, request *controlpb.ShareLimitsRequest,
) *controlpb.ShareLimitsResponse {
	d.mu.Lock()
	defer d.mu.Unlock()
	response, now := new(controlpb.ShareLimitsResponse), time.Now()
	for _, use := range request.Uses {
		s, share := getSubject(use.GetLimit()), newUse(nil)
		response.Shares = append(response.Shares, share)
		limit := findLimit(limits, s)
		if limit == nil {
			delete(d.divisions, s)
			continue
		}
		share.Limit = limit
		current := d.findDivisionLocked(s)
		current.reports[request.Process] = report{use, now}
		if len(current.reports) <= maxExactCount || now.Sub(current.time) >= divisionInterval ||
			!limit.EqualVT(current.limit) {
			current.divideCaps(limit, now)
		}
		for r := range resourceCount {
			if total := r.getCap(limit); total > 0 {
				rate := min(getDemand(r.getUse(use)), current.levels[r]) + current.surpluses[r]
				// A process without demand must be able to show one.
				r.getUse(share).Rate = max(rate, total/float64(16*len(current.reports)))
			}
		}
	}
	return response
}

func (d *Divider) findDivisionLocked(s subject) *division {
	if d.divisions[s] == nil {
		if d.divisions == nil {
			d.divisions = make(map[subject]*division)
		}
		d.divisions[s] = &division{reports: make(map[uint64]report)}
	}
	return d.divisions[s]
}

func (d *division) removeOldReports(now time.Time) {
	maps.DeleteFunc(d.reports, func(_ uint64, r report) bool { return now.Sub(r.time) > reportLifetime })
}

func (d *division) divideCaps(limit *controlpb.Limit, now time.Time) {
	d.removeOldReports(now)
	d.time, d.limit = now, limit
	for r := range resourceCount {
		demands := make([]float64, 0, len(d.reports))
		for _, current := range d.reports {
			demands = append(demands, getDemand(r.getUse(current.use)))
		}
		slices.Sort(demands)
		remaining := r.getCap(limit)
		for ; len(demands) > 0 && demands[0]*float64(len(demands)) < remaining; demands = demands[1:] {
			remaining -= demands[0]
		}
		if len(demands) > 0 {
			d.levels[r], d.surpluses[r] = remaining/float64(len(demands)), 0
		} else {
			d.levels[r], d.surpluses[r] = r.getCap(limit)-remaining, remaining/float64(len(d.reports))
		}
	}
}

// ListUses returns each of limits with the sum of its recent reports.
func (d *Divider) ListUses(limits []*controlpb.Limit) (uses []*controlpb.LimitUse) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, limit := range limits {
		sum, current := newUse(limit), d.findDivisionLocked(getSubject(limit))
		current.removeOldReports(time.Now())
		for _, process := range current.reports {
			for r := range resourceCount {
				r.getUse(sum).Rate += r.getUse(process.use).GetRate()
				r.getUse(sum).WaitingCount += r.getUse(process.use).GetWaitingCount()
			}
		}
		uses = append(uses, sum)
	}
	return uses
}
