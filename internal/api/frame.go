package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

// maxStreamedSeatCount bounds a frame stream at 72 Mbit/s.
const maxStreamedSeatCount = 100_000

type frameOutput struct {
	ContentType string `header:"Content-Type"`
	Frame       uint32 `header:"Serinth-Frame" doc:"The frame's number"`
	Revision    uint32 `header:"Serinth-Revision" doc:"The last control log index that affects the frame"`
	Body        []byte
}

// frameKey is everything that a picture depends on.
type frameKey struct {
	venueVersion, frame, revision uint32
	isEvacuating, isDark          bool
}

// frameSource renders every stride-th seat, at most once for each frame, however many clients ask for it.
type frameSource struct {
	*Server
	playback  *show.Playback
	renderers *render.Cache
	clock     *venueclock.Service
	stride    int

	mutex sync.Mutex
	key   frameKey
	seats []int32
	rgb   []byte
}

// AddFrameOperations adds the current output.
func (s *Server) AddFrameOperations(playback *show.Playback, renderers *render.Cache, clock *venueclock.Service) {
	var sources [maxStride + 1]*frameSource
	var broadcasts [maxStride + 1]*broadcast
	for stride := 1; stride <= maxStride; stride++ {
		sources[stride] = &frameSource{Server: s, playback: playback, renderers: renderers, clock: clock, stride: stride}
		broadcasts[stride] = s.newBroadcast(binaryType, radio.FrameInterval, sources[stride].readRecord)
	}
	Register(s, Operation{
		Route: "GET /v1/frame", ID: "getFrame", Summary: "Read the current frame: red, green and blue for each seat", ContentType: binaryType,
	}, func(ctx context.Context, input *Sampled) (*frameOutput, error) {
		loaded, err := s.machine.WaitForVenue(ctx)
		if err != nil {
			return nil, err
		}
		key, rgb, err := sources[input.Stride].renderCurrentFrame(loaded)
		return &frameOutput{binaryType, key.frame, key.revision, rgb}, err
	})
	Register(s, Operation{
		Route: "GET /v1/frame/stream", ID: "streamFrames", ContentType: binaryType, Class: ClassPicture,
		Summary: "Stream frames: each is its number, the venue's version and a seat count as little-endian 32-bit integers, then the colours",
	}, func(ctx context.Context, input *Sampled) (*huma.StreamResponse, error) {
		return broadcasts[input.Stride].openStream(ctx)
	})
}

func (f *frameSource) readRecord(ctx context.Context) (*streamRecord, error) {
	loaded, err := f.machine.WaitForVenue(ctx)
	if err != nil {
		return nil, err
	}
	if seatCount := len(loaded.Venue.Seats); countSamples(seatCount, f.stride) > maxStreamedSeatCount {
		return nil, huma.Error422UnprocessableEntity(fmt.Sprintf("stride is %d, but %d seats need at least %d", f.stride, seatCount, countSamples(seatCount, maxStreamedSeatCount)))
	}
	key, rgb, err := f.renderCurrentFrame(loaded)
	if err != nil {
		return nil, err
	}
	data, err := binary.Append(nil, binary.LittleEndian, []uint32{key.frame, key.venueVersion, uint32(len(rgb) / render.BytesPerSeat)})
	data = append(data, rgb...)
	encode := func() ([]byte, error) { return data, nil } // A stale record shows itself by its unchanged frame number.
	return &streamRecord{encodeFresh: encode, encodeStale: encode}, err
}

// renderCurrentFrame returns what bands should show now. The caller must not modify the colours.
func (f *frameSource) renderCurrentFrame(loaded *control.LoadedVenue) (frameKey, []byte, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	reading, timeline := f.clock.Read(), f.playback.GetTimeline()
	frame := radio.GetFrameAt(reading.Time)
	key := frameKey{loaded.Version, frame, timeline.GetRevision(frame), f.machine.Evacuation.Get().IsOn, f.machine.Mode.Get().Mode != radio.ModeShow}
	if !reading.IsSynchronized && !key.isEvacuating {
		return key, nil, errors.New("this hub's venue clock is not synchronised")
	} else if key == f.key {
		return key, f.rgb, nil
	}
	if sampleCount := countSamples(len(loaded.Venue.Seats), f.stride); sampleCount != len(f.seats) {
		f.seats = make([]int32, sampleCount)
		for index := range f.seats {
			f.seats[index] = int32(index * f.stride)
		}
	}
	level := byte(0)
	if key.isEvacuating {
		level = 0xff
	}
	rgb := bytes.Repeat([]byte{level}, render.BytesPerSeat*len(f.seats))
	if !key.isEvacuating && !key.isDark {
		scene, err := f.renderers.Get(loaded.Venue).Prepare(timeline, frame)
		if err != nil {
			return key, nil, err
		}
		scene.Render(f.seats, rgb)
	}
	f.key, f.rgb = key, rgb
	return key, rgb, nil
}
