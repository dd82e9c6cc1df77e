package check

import (
	"slices"
	"sync"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/world"
	"github.com/serinth-live/serinth/radio"
)

// HeardReport is one report on the air, with the gateways that were given a copy.
type HeardReport struct {
	Band     int32
	Report   radio.Report
	At       int64
	Gateways []uint16
}

// TappedOutcome is the verdict on one copy.
type TappedOutcome struct {
	Band    int32
	Report  radio.Report
	Outcome Outcome
}

func getReportID(report *radio.Report) reportID {
	return reportID{uint32(report.Event), uint32(report.BootCount), report.Sequence, report.Shakes}
}

// Region checks the bands of one crowd. A band is identified by its index in the region's seats.
// The Record methods borrow their slices and may be called from any goroutine.
type Region struct {
	world   *world.World
	index   int
	seats   []int32
	bandIDs []uint32
	hubs    hubs
	err     error // A failure of NewRegion, which Finish returns.

	// scoreMutex serialises scoring and guards frames and log. Recording never waits for it.
	scoreMutex sync.Mutex
	frames     *frameScorer
	log        *showLog

	mutex        sync.Mutex
	plays        [][]Play
	freePlays    [][]Play
	ineligible   []ineligibility
	advancedTo   int64
	ledgers      []bandLedger
	gatewayNames []config.Name
	copies       []copyCounts // by gateway
	// answeredCopies and heardReports count each second of the show.
	answeredCopies, heardReports []int64
	lag                          *lagTracker
}

// NewRegion returns the checker of seats, which are indexes into the world's venue.
func NewRegion(w *world.World, seats []int32) *Region {
	r := &Region{world: w, seats: seats, ledgers: make([]bandLedger, len(seats))}
	site, tiling, err := w.LoadVenue()
	if err != nil {
		panic(err) // The caller took seats from this venue.
	}
	r.hubs, r.err = connectHubs(w)
	r.index = max(0, slices.IndexFunc(w.Crowds, func(crowd world.Crowd) bool {
		return len(seats) > 0 && int(tiling.GetAddress(seats[0]).Tile) < crowd.EndTile
	}))
	var sections []int32
	var sectionNames []string
	localSections := map[int32]int32{}
	for _, index := range seats {
		seat := &site.Seats[index]
		if _, exists := localSections[seat.Section]; !exists {
			localSections[seat.Section] = int32(len(sectionNames))
			sectionNames = append(sectionNames, site.Sections[seat.Section])
		}
		r.bandIDs, sections = append(r.bandIDs, seat.BandID), append(sections, localSections[seat.Section])
	}
	for index := range site.Gateways {
		r.gatewayNames = append(r.gatewayNames, config.NewName(config.RoleGateway, index))
	}
	r.copies = make([]copyCounts, len(site.Gateways))
	r.frames = newFrameScorer(r.bandIDs, sections, sectionNames)
	r.log = newShowLog(w, site, seats)
	r.lag = newLagTracker(r.index, len(w.Crowds))
	return r
}

// RecordPlays records plays. Those of one band must arrive in the order in which it played them.
func (r *Region) RecordPlays(plays []Play) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	const chunkSize = 1 << 14
	for len(plays) > 0 {
		if last := len(r.plays) - 1; last < 0 || len(r.plays[last]) == chunkSize {
			if free := len(r.freePlays) - 1; free >= 0 {
				r.plays, r.freePlays = append(r.plays, r.freePlays[free][:0]), r.freePlays[:free]
			} else {
				r.plays = append(r.plays, make([]Play, 0, chunkSize))
			}
		}
		chunk := &r.plays[len(r.plays)-1]
		count := min(len(plays), chunkSize-len(*chunk))
		*chunk, plays = append(*chunk, plays[:count]...), plays[count:]
	}
}

// RecordIneligible excludes band's frames between from and until from the on-time share.
func (r *Region) RecordIneligible(band int32, from, until int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ineligible = append(r.ineligible, ineligibility{band, from, until})
}

// Advance declares that every play and every ineligibility before until has been recorded.
func (r *Region) Advance(until int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advancedTo = until
}

// RecordReports records reports that gateways heard, from the first of the run on, replays included.
func (r *Region) RecordReports(reports []HeardReport) {
	state := r.world.GetState()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range reports {
		heard := &reports[index]
		if len(heard.Gateways) == 0 {
			continue
		}
		isHeardByHealthy := false
		for _, gateway := range heard.Gateways {
			r.copies[gateway].Heard++
			isHeardByHealthy = isHeardByHealthy || !state.IsFaulty(r.gatewayNames[gateway], heard.At)
		}
		id := getReportID(&heard.Report)
		if r.ledgers[heard.Band].addHeard(id, !isHeardByHealthy) && state.GetPhase(heard.At) == world.PhaseShow {
			addToSecond(&r.heardReports, heard.At-state.ShowStart, 1)
			if isHeardByHealthy {
				r.lag.considerSample(lagSample{r.bandIDs[heard.Band], id, heard.At - state.ShowStart})
			}
		}
	}
}

// RecordOutcomes records the verdicts that were tapped on the link of gateway.
func (r *Region) RecordOutcomes(gateway int, outcomes []TappedOutcome) {
	state, now := r.world.GetState(), r.world.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var answeredCount int64
	for index := range outcomes {
		tapped := &outcomes[index]
		r.copies[gateway].addOutcome(tapped.Outcome)
		if tapped.Outcome == Acknowledged {
			r.ledgers[tapped.Band].addAcknowledged(getReportID(&tapped.Report))
		}
		if tapped.Outcome != Dropped {
			answeredCount++
		}
	}
	if state.GetPhase(now) == world.PhaseShow {
		addToSecond(&r.answeredCopies, now-state.ShowStart, answeredCount)
	}
}

// IsDrained reports whether every copy has an outcome. Copies that a killed gateway held never get one.
func (r *Region) IsDrained() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !slices.ContainsFunc(r.copies, func(counts copyCounts) bool { return counts.countUnresolved() > 0 })
}

// addToSecond adds count to the element of series for the second that contains at.
func addToSecond(series *[]int64, at, count int64) {
	for int64(len(*series)) <= at/second {
		*series = append(*series, 0)
	}
	(*series)[at/second] += count
}
