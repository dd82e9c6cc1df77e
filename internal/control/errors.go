package control

import (
	"errors"
	"strings"
)

// Errors that an apply function wraps to classify a rejection.
var (
	// ErrConflict means that the command is valid but the current state does not allow it.
	ErrConflict = errors.New("conflict")
	// ErrNotFound means that the command names something that does not exist.
	ErrNotFound = errors.New("not found")
	// ErrTryAgain means that the command cannot be decided yet. No outcome is recorded, and Submit proposes it again.
	ErrTryAgain = errors.New("temporarily unavailable")
)

// ErrKeyReused is the result of a command whose idempotency key belongs to a different command.
var ErrKeyReused = errors.New("idempotency key was already used for a different request")

// RejectionError is the final refusal of a command. The state is unchanged.
// It is stored with the idempotency key, so it keeps only the message and the class of the original error.
type RejectionError struct {
	Message    string `json:"message"`
	IsConflict bool   `json:"is_conflict,omitempty"`
	IsNotFound bool   `json:"is_not_found,omitempty"`
}

// Reject converts err to a [RejectionError], for input that is refused before it reaches the log.
func Reject(err error) *RejectionError {
	return &RejectionError{Message: strings.ToValidUTF8(err.Error(), "?"), IsConflict: errors.Is(err, ErrConflict), IsNotFound: errors.Is(err, ErrNotFound)}
}

func (e *RejectionError) Error() string { return e.Message }

// Is matches [ErrConflict] and [ErrNotFound].
func (e *RejectionError) Is(target error) bool {
	return e.IsConflict && target == ErrConflict || e.IsNotFound && target == ErrNotFound
}
