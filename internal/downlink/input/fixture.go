package input

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/serinth-live/serinth/internal/downlink/show"
)

// The channels of the control fixture, as offsets from its address.
const (
	channelMaster = iota
	channelRed
	channelGreen
	channelBlue
	channelEffect
	channelSpeed
	channelCue
	channelGo
	fixtureChannelCount
)

const (
	// goThreshold is the level at which the GO channel counts as pressed.
	goThreshold = 128
	// levelsPerEffect is the width of each effect's range on the effect channel.
	levelsPerEffect = 10
	// speedDivisor turns the speed channel into cycles a second, up to about 4.
	speedDivisor = 64
)

var (
	fixtureChannelNames = [fixtureChannelCount]string{"master", "red", "green", "blue", "effect", "speed", "cue", "go"}
	// fixtureEffects is indexed by range. The first range, and those past the end, fire nothing.
	fixtureEffects = []show.Effect{
		"", show.EffectSolid, show.EffectWave, show.EffectRainbow, show.EffectSparkle, show.EffectNoise,
		show.EffectChase, show.EffectLeaderboard, show.EffectLive, show.EffectBlackout,
	}
)

// fixture turns changes of the control fixture's channels into commands.
type fixture struct {
	previous    [fixtureChannelCount]byte
	hasPrevious bool
}

// reset forgets the channels, so that a GO channel that rose unseen does not fire late.
func (f *fixture) reset() { *f = fixture{} }

func (f *fixture) update(channels [fixtureChannelCount]byte) (commands []command) {
	previous, isInitial := f.previous, !f.hasPrevious
	if f.previous, f.hasPrevious = channels, true; !isInitial && channels == previous {
		return nil
	}
	if isInitial || channels[channelMaster] != previous[channelMaster] {
		commands = append(commands, newMasterCommand(float64(channels[channelMaster])/255))
	}
	if look := newLookCommand(channels); isInitial || look.Value != newLookCommand(previous).Value {
		commands = append(commands, look)
	}
	for index := range commands {
		commands[index].IsInitial = isInitial
	}
	switch {
	case isInitial || previous[channelGo] >= goThreshold || channels[channelGo] < goThreshold:
		return commands
	case channels[channelCue] == 0:
		return append(commands, newGoCommand())
	}
	return append(commands, newGoToCommand(show.GoToRequest{Number: strconv.Itoa(int(channels[channelCue]))}))
}

// newLookCommand fires the selected effect. Its value omits the channels that the effect ignores.
func newLookCommand(channels [fixtureChannelCount]byte) command {
	var layer show.Layer
	if index := int(channels[channelEffect]) / levelsPerEffect; index < len(fixtureEffects) {
		layer.Effect = fixtureEffects[index]
	}
	value, params := string(layer.Effect), layer.Effect.ListParams()
	if slices.Contains(params, "color") {
		layer.Params.Color = show.Color(fmt.Sprintf("#%x", channels[channelRed:channelBlue+1]))
		value += " " + string(layer.Params.Color)
	}
	if slices.Contains(params, "speed") && channels[channelSpeed] > 0 {
		layer.Params.Speed = new(float64(channels[channelSpeed]) / speedDivisor)
		value += fmt.Sprint(" ", *layer.Params.Speed)
	}
	return command{trigger: trigger{Kind: "look", Value: value, IsState: true}, isFader: true, run: func(ctx context.Context, desk Desk, key string) error {
		if layer.Effect == "" {
			return nil
		}
		_, err := desk.Playback.FireCue(ctx, key, show.CueRequest{Layer: layer, IsExclusive: true})
		return err
	}}
}
