package control

import (
	"errors"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/serinth-live/serinth/band"
	"github.com/serinth-live/serinth/radio"
)

// Hubs with wrong wall clocks start, release and exchange states in any order.
func TestEvacuationConvergesWithBands(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hubs := []*EvacuationLatch{newEvacuationLatch(), newEvacuationLatch(), newEvacuationLatch()}
		wristband := band.New(band.Config{ID: 1}, band.Stored{})
		broadcast := func(state Evacuation) {
			wristband.ReceiveBeacon(0, &radio.Beacon{EvacuationVersion: state.Version, IsEvacuating: state.IsOn})
		}
		hubGenerator := rapid.SampledFrom(hubs)
		t.Repeat(map[string]func(*rapid.T){
			"start": func(t *rapid.T) {
				now := evacuationOrigin.Add(time.Duration(rapid.IntRange(-5, 20).Draw(t, "seconds")) * time.Second)
				if !hubGenerator.Draw(t, "hub").Start(NewEvacuationID(""), now).IsOn {
					t.Fatal("Start left the evacuation off")
				}
			},
			"release": func(t *rapid.T) {
				hub := hubGenerator.Draw(t, "hub")
				if _, err := hub.Release(hub.Get().ID); err != nil {
					t.Fatal(err)
				}
			},
			"exchange":  func(t *rapid.T) { hubGenerator.Draw(t, "to").merge(hubGenerator.Draw(t, "from").Get()) },
			"broadcast": func(t *rapid.T) { broadcast(hubGenerator.Draw(t, "hub").Get()) },
		})
		for _, from := range hubs {
			for _, to := range hubs {
				to.merge(from.Get())
			}
		}
		state := hubs[0].Get()
		broadcast(state)
		if hubs[1].Get() != state || hubs[2].Get() != state || wristband.GetStored().IsEvacuating != state.IsOn {
			t.Fatalf("hubs hold %+v, %+v and %+v, and the band %+v", state, hubs[1].Get(), hubs[2].Get(), wristband.GetStored())
		}
	})
}

func TestDelayedReleaseDoesNotEndLaterEvacuation(t *testing.T) {
	now := evacuationOrigin.Add(time.Hour)
	active, paused := newEvacuationLatch(), newEvacuationLatch()
	paused.merge(active.Start("first", now))
	active.Start("second", now)
	if _, err := active.Release("first"); !errors.Is(err, ErrConflict) {
		t.Errorf("release of an earlier evacuation gave error %v, expected ErrConflict", err)
	}
	released, err := paused.Release("first")
	if active.merge(released); err != nil || !active.Get().IsOn {
		t.Errorf("after the paused hub's release, the state is %+v with error %v", active.Get(), err)
	}
}

func TestEvacuationPrevailsAfterLossOfDisk(t *testing.T) {
	now := evacuationOrigin.Add(time.Hour)
	gateway := newEvacuationLatch()
	gateway.Start("rehearsal", now)
	if _, err := gateway.Release("rehearsal"); err != nil {
		t.Fatal(err)
	}
	if gateway.merge(newEvacuationLatch().Start("real", now.Add(time.Second))); !gateway.Get().IsOn {
		t.Errorf("state is %+v, expected the later evacuation", gateway.Get())
	}
}

func FuzzDecodeEvacuation(f *testing.F) {
	valid := encodeEvacuation(Evacuation{Version: 7, IsOn: true, ID: "id"})
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := decodeEvacuation(data)
		if err != nil {
			return
		}
		if again, err := decodeEvacuation(encodeEvacuation(state)); err != nil || again != state {
			t.Errorf("%+v became %+v with error %v", state, again, err)
		}
	})
}
