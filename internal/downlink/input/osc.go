package input

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/serinth-live/serinth/internal/downlink/input/protocol"
	"github.com/serinth-live/serinth/internal/downlink/input/udpgroup"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/radio"
)

const (
	oscPrefix = "/serinth/"
	// maxOSCDelay is how far ahead a bundle's time tag may be.
	maxOSCDelay    = time.Minute
	maxOSCTextSize = 200
)

// handleOSC queues the commands of a datagram. A bundle with any bad command queues none. Addresses
// outside oscPrefix are ignored, since a desk may send the same bundle to several devices.
func (r *receiver) handleOSC(now radio.VenueTime, datagram udpgroup.Datagram) (outcome, error) {
	messages, err := protocol.ParseOSC(datagram.Data)
	if err != nil {
		return outcomeMalformed, err
	}
	result := outcomeUnpatched
	var commands []command
	for _, message := range messages {
		name, isOurs := strings.CutPrefix(message.Address, oscPrefix)
		if !isOurs {
			continue
		}
		c, err := parseOSCCommand(name, message.Arguments)
		delay := max(message.Time.Sub(datagram.ReceivedAt), 0)
		if err == nil && delay > maxOSCDelay {
			err = fmt.Errorf("time tag is %v ahead, limit %v", delay.Round(time.Second), maxOSCDelay)
		}
		if err != nil {
			return outcomeBadCommand, fmt.Errorf("%.60q: %w", message.Address, err)
		}
		if result, c.ReceivedAt = outcomeAccepted, now.Add(delay); c.run != nil {
			commands = append(commands, c)
		}
	}
	for _, c := range commands {
		r.commands.add(c.ReceivedAt, c)
	}
	return result, nil
}

// parseOSCCommand returns the zero command for the release of a button.
func parseOSCCommand(name string, arguments []any) (command, error) {
	var argument any
	if len(arguments) > 0 {
		argument = arguments[0]
	}
	number, isNumber := convertToNumber(argument)
	text, isText := argument.(string)
	if len(name) > maxOSCTextSize || len(text) > maxOSCTextSize {
		return command{}, fmt.Errorf("address or argument has more than %d bytes", maxOSCTextSize)
	}
	var button command
	switch cueNumber, isCueButton := strings.CutPrefix(name, "cue/"); {
	case name == "master" && isNumber && number >= 0 && number <= 1:
		return newMasterCommand(number), nil
	case name == "master":
		return command{}, fmt.Errorf("argument is %.20v, expected a number from 0 to 1", argument)
	case name == "blackout" && (isNumber || argument == nil):
		return newBlackoutCommand(!isNumber || number != 0), nil
	case name == "blackout":
		return command{}, fmt.Errorf("argument is %.20v, expected 0 or 1", argument)
	case name == "cue" && (isNumber || isText):
		return newGoToCommand(show.GoToRequest{Number: fmt.Sprint(argument)}), nil
	case name == "cue":
		return command{}, fmt.Errorf("argument is %.20v, expected a cue number", argument)
	case isCueButton:
		button = newGoToCommand(show.GoToRequest{Number: cueNumber})
	case name == "go":
		button = newGoCommand()
	case name == "back":
		button = newBackCommand()
	case name == "stop":
		button = newStopCommand()
	case name == "contest/open":
		button = command{trigger: trigger{Kind: "open_contest", Value: strings.ToValidUTF8(text, "\ufffd")}}
		button.run = func(ctx context.Context, desk Desk, key string) error {
			return desk.OpenContest(ctx, key, button.Value)
		}
	case name == "contest/close":
		button = command{trigger: trigger{Kind: "close_contest"}, run: func(ctx context.Context, desk Desk, key string) error { return desk.CloseContest(ctx, key) }}
	default:
		return command{}, fmt.Errorf("address is not a command")
	}
	if isNumber && number == 0 {
		return command{}, nil
	}
	return button, nil
}

func convertToNumber(argument any) (number float64, isNumber bool) {
	switch value := argument.(type) {
	case int32:
		number = float64(value)
	case int64:
		number = float64(value)
	case float32:
		number = float64(value)
	case float64:
		number = value
	case bool:
		if value {
			number = 1
		}
	default:
		return 0, false
	}
	return number, !math.IsNaN(number)
}
