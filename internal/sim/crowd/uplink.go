package crowd

import (
	"time"

	"github.com/serinth-live/serinth/band"
	"github.com/serinth-live/serinth/radio"
)

const (
	// maxReportDelay is how far the simulation may trail real time and still send every report. Catching
	// up is a burst that the scenario does not contain, and a longer one could overflow a healthy gateway's
	// queue. Older reports are skipped, which makes the run invalid if it is frequent.
	maxReportDelay = 3 * time.Second
	// minReportInterval is about three airtimes of a report, and bounds the work of any rate factor.
	minReportInterval = time.Millisecond
	// rebootBurstDuration and one stepInterval make up the 100 ms in which all bands of a burst report.
	rebootBurstDuration = 100*time.Millisecond - stepInterval
)

// reporter is the part of a simulated band that only reports touch.
type reporter struct {
	wearer wearer
	// rateFactor is the product of the active scale_reports factors.
	rateFactor  float64
	cell        int32
	isReachable bool
}

// sentReport is a report that at least one gateway is in a position to receive.
type sentReport struct {
	band int32
	// at is the reference time at which its transmission starts.
	at       int64
	packet   radio.RawReport
	gateways []uint16
}

// getReportInterval returns the interval that the firmware chooses, unless the scenario overrides it.
func (p *population) getReportInterval(index int) time.Duration {
	r, firmware := &p.reporters[index], &p.devices[index].firmware
	interval := firmware.GetReportInterval()
	switch {
	case r.wearer.isHot && (r.rateFactor != 1 || firmware.GetMode() == radio.ModeShow):
		interval = p.scenario.Bands.HotReportInterval
	case r.rateFactor != 1:
		interval = p.scenario.Bands.ReportInterval
	}
	return max(time.Duration(float64(interval)/r.rateFactor), minReportInterval)
}

func (p *population) scheduleReport(index int, now radio.LocalTime) {
	d := &p.devices[index]
	d.nextReportAt = d.firmware.GetNextReportTime(now, p.getReportInterval(index))
}

// advanceReport moves a band's report timer to its first slot in a shorter interval, if that is earlier.
func (p *population) advanceReport(index int, now radio.LocalTime) {
	if d := &p.devices[index]; d.nextReportAt != band.Never {
		d.nextReportAt = min(d.nextReportAt, d.firmware.GetNextReportTime(now, p.getReportInterval(index)))
	}
}

// fireReportTimer sends or skips one band's report, and schedules the next.
func (p *population) fireReportTimer(index int) {
	d := &p.devices[index]
	now := d.nextReportAt
	at := d.oscillator.getReferenceTime(now)
	switch {
	case at >= p.showEnd:
		d.nextReportAt = band.Never
	case p.now-at > int64(maxReportDelay):
		if at >= p.showStart {
			p.counters.scheduledReports++
		}
		d.nextReportAt = now.Add(p.getReportInterval(index))
	default:
		p.sendReport(index, now, at)
		p.scheduleReport(index, now)
	}
}

// sendReport transmits a band's report, unless its firmware is silent. now and at are the same instant.
func (p *population) sendReport(index int, now radio.LocalTime, at int64) {
	d, r := &p.devices[index], &p.reporters[index]
	shakes, sensors := r.wearer.advance(p.random, at, d.firmware.GetMode())
	d.firmware.AddShakes(shakes)
	packet, isSent := d.firmware.AppendReport(p.reportBuffer[:0], now, sensors)
	if !isSent {
		return
	}
	if at >= p.showStart {
		p.counters.scheduledReports++
		p.counters.sentReports++
	}
	start := len(p.reportReceivers)
	p.reportReceivers = p.medium.PropagateUplink(p.reportReceivers, int(r.cell), index-p.cells[r.cell].firstBand, at)
	if gateways := p.reportReceivers[start:]; len(gateways) > 0 {
		p.reports = append(p.reports, sentReport{int32(index), at, radio.RawReport(packet), gateways})
	}
}

// setRateFactor changes a band's report rate with immediate effect.
func (p *population) setRateFactor(index int, factor float64) {
	d, r := &p.devices[index], &p.reporters[index]
	if r.rateFactor == factor {
		return
	}
	r.rateFactor = factor
	now, interval := d.oscillator.read(p.now), p.getReportInterval(index)
	p.scheduleReport(index, now)
	// The firmware skips a slot within half an interval of its last report. When the rate falls, that
	// would silence the whole crowd for a time, so the skipped slot is restored.
	if d.nextReportAt.Sub(now) > interval {
		d.nextReportAt = d.nextReportAt.Add(-interval)
	}
}

// rebootBand restarts a band's firmware. Shakes that it had not reported are lost, as they would be from RAM.
func (p *population) rebootBand(index int, isBurst bool) {
	d := &p.devices[index]
	p.reporters[index].wearer.advance(p.random, p.now, d.firmware.GetMode())
	d.firmware.Reboot()
	now := d.oscillator.read(p.now)
	if isBurst {
		d.nextReportAt = now.Add(time.Duration(p.random.Int64N(int64(rebootBurstDuration))))
	} else {
		p.scheduleReport(index, now)
	}
}
