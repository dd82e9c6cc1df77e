package contest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/uplink/totals"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

// Shards stores windows and reads scores. [totals.Client] implements it.
type Shards interface {
	SetContest(ctx context.Context, contest totals.Contest) error
	ReadContest(ctx context.Context, event, contestID uint32, limit int) (totals.ContestResult, error)
	ReadContestBands(ctx context.Context, event, contestID uint32, bandIDs []uint32) ([]totals.Band, error)
	ReadLeaderboard(ctx context.Context, event uint32, limit int) ([]totals.Band, error)
	ReadBands(ctx context.Context, event uint32, bandIDs []uint32) ([]totals.Band, error)
}

// Service is one hub's access to contests. It is safe for concurrent use.
// Its errors for an unknown or conflicting contest are [control.RejectionError]s.
type Service struct {
	machine   *control.Machine
	shards    Shards
	readClock func() venueclock.Reading
	logger    *slog.Logger

	history    *control.Section[history]
	open       *control.Command[OpenRequest, Contest]
	close      *control.Command[uint32, Contest]
	markSealed *control.Command[uint32, struct{}]

	transfers        *control.Section[transferList]
	addTransfer      *control.Command[transfer, struct{}]
	swappedBandReads *totals.ReadSharer[rankingKey, swappedBands]
}

// NewService registers the contests' section on machine. The log's leader must run [Service.SyncShards] and [Service.SealContests].
func NewService(machine *control.Machine, shards Shards, readClock func() venueclock.Reading, logger *slog.Logger) *Service {
	s := &Service{machine: machine, shards: shards, readClock: readClock, logger: logger, history: control.NewSection(machine, "contests", history{})}
	s.open = control.NewCommand(s.history, "open", func(h history, request OpenRequest, meta control.Meta) (history, Contest, error) {
		return h.open(request, machine.Event.Get(), meta)
	})
	s.close = control.NewCommand(s.history, "close", func(h history, id uint32, meta control.Meta) (history, Contest, error) {
		return h.close(id, machine.Event.Get(), meta)
	})
	s.markSealed = control.NewCommand(s.history, "mark_sealed", func(h history, id uint32, _ control.Meta) (history, struct{}, error) {
		return h.markSealed(id)
	})
	s.transfers = control.NewSection(machine, "score_transfers", transferList{})
	s.addTransfer = control.NewCommand(s.transfers, "add", s.applyTransfer)
	s.swappedBandReads = totals.NewReadSharer(s.fetchSwappedBands)
	return s
}

// Status is a contest as of one instant.
type Status struct {
	Contest
	State State
	// Remaining is the time until the end of the window. It is zero if the end has passed or is not decided.
	Remaining time.Duration
}

func (s *Service) getStatus(contest Contest) (Status, error) {
	reading, currentEvent := s.readClock(), s.machine.Event.Get().Number
	if reading.Epoch == 0 && contest.Event == currentEvent {
		return Status{}, errors.New("this hub does not know the venue time yet")
	}
	status := Status{Contest: contest, State: contest.GetState(radio.GetFrameAt(reading.Time), currentEvent)}
	if contest.HasEnd() && (status.State == StateScheduled || status.State == StateOpen) {
		status.Remaining = max(0, radio.GetPlayTime(contest.EndFrame).Sub(reading.Time))
	}
	return status, nil
}

// Open starts a contest in the current event. Only one can be open at a time.
func (s *Service) Open(ctx context.Context, idempotencyKey string, request OpenRequest) (Status, error) {
	contest, err := s.open.Submit(ctx, idempotencyKey, request)
	if err != nil {
		return Status{}, err
	}
	return s.getStatus(contest)
}

// Close ends the window of the contest with id, which may be [Latest].
func (s *Service) Close(ctx context.Context, idempotencyKey string, id uint32) (Status, error) {
	contest, err := s.close.Submit(ctx, idempotencyKey, id)
	if err != nil {
		return Status{}, err
	}
	return s.getStatus(contest)
}

// List returns the contests of event, oldest first, linearizably.
func (s *Service) List(ctx context.Context, event uint32) ([]Status, error) {
	if err := s.machine.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	var statuses []Status
	for _, contest := range s.history.Get().getOfEvent(event) {
		status, err := s.getStatus(contest)
		if err != nil {
			return nil, err
		}
		statuses = append(statuses, status)
	}
	return statuses, nil
}

// Standing is a contest and its scores. Its sections are ordered by descending shakes.
type Standing struct {
	Status
	totals.ContestResult
	holders map[uint32]Swap
}

// ReadStanding returns the contest with id, which may be [Latest], and its best limit bands, linearizably.
func (s *Service) ReadStanding(ctx context.Context, id uint32, limit int) (standing Standing, err error) {
	if err := s.machine.ReadBarrier(ctx); err != nil {
		return standing, err
	}
	contest, err := s.history.Get().find(id, s.machine.Event.Get().Number)
	if err != nil {
		return standing, control.Reject(err)
	}
	// The state comes first, so that a result marked as final was read after it became final.
	if standing.Status, err = s.getStatus(contest); err != nil {
		return standing, err
	}
	err = s.readResult(ctx, &standing, limit)
	standing.Sections = slices.SortedStableFunc(slices.Values(standing.Sections), func(a, b totals.ContestSection) int { return cmp.Compare(b.Shakes, a.Shakes) })
	return standing, err
}
