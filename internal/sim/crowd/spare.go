package crowd

import (
	"slices"

	"github.com/serinth-live/serinth/band"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

// The IDs of the spare bands that a demo has besides those of its venue.
const (
	FirstSpareBandID = 4_000_000_001
	LastSpareBandID  = 4_000_001_000
)

// issueSpares models a steward who hands out a spare band when an operator binds it to a seat, and takes the
// seat's old band away. The spare starts without an address, and must get it by radio like any other band.
func (p *population) issueSpares(assignments []radio.Assignment, at int64) {
	for _, assignment := range assignments {
		id, address := assignment.BandID, assignment.Address
		if _, isIssued := p.indexByID[id]; isIssued || id < FirstSpareBandID || id > LastSpareBandID {
			continue
		}
		index := slices.IndexFunc(p.seats, func(seat int32) bool {
			seatAddress := p.tiling.GetAddress(seat)
			seatAddress.Version = address.Version
			return seatAddress == address
		})
		if index < 0 || slices.ContainsFunc(p.venue.Seats, func(seat venue.Seat) bool { return seat.BandID == id }) {
			continue
		}
		p.installFirmware(index, id, band.Stored{Address: radio.Address{Offset: radio.NoSeat}})
		p.scheduleReport(index, p.devices[index].oscillator.read(at))
		p.hasAddressChanged = true
	}
}
