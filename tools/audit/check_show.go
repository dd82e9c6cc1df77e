package main

import (
	"slices"
	"strings"
)

const evacuationColor = "#ffffff"

func getFinalCues(h history) []cue {
	reads := h.getSuccesses("final_cues")
	if len(reads) == 0 {
		return nil
	}
	return decodeJSON[cuePage](reads[0].Response).Cues
}

// checkCueDurability: the final list has each acknowledged cue once and unchanged, and no single cue that was refused or never sent.
func checkCueDurability(h history, r *result) {
	listed := map[float64][]cue{}
	for _, c := range getFinalCues(h) {
		if c.Number == "" {
			listed[c.Fade] = append(listed[c.Fade], c)
		}
	}
	for _, command := range h.getCommands("cue") {
		marker := decodeJSON[cue](command.Request).Fade
		if command.isSuccess() {
			r.assert(slices.Equal(listed[marker], []cue{decodeJSON[cue](command.Response)}), "%v is listed as %+v", command, listed[marker])
		}
		if !command.isRefusal() {
			delete(listed, marker)
		}
	}
	r.assert(len(listed) == 0, "cues that were refused or never sent are listed: %+v", listed)
}

// checkCueOrder: the final order respects real time, and every page is a part of it with all cues known before its request.
func checkCueOrder(h history, r *result) {
	final := getFinalCues(h)
	for index := 1; index < len(final); index++ {
		previous, next := final[index-1], final[index]
		r.assert(previous.ID < next.ID && previous.StartFrame <= next.StartFrame, "cue %+v is listed before %+v", previous, next)
	}
	var lastIDs []observation
	for _, command := range h.getCommands("cue").filter(operation.isSuccess) {
		id := decodeJSON[cue](command.Response).ID
		lastIDs = append(lastIDs, observation{id, &command})
	}
	for _, read := range h.getSuccesses("cues") {
		page, afterID := decodeJSON[cuePage](read.Response).Cues, getPathNumber(read.Path)
		first, _ := slices.BinarySearchFunc(final, afterID+1, func(c cue, id uint64) int { return int(c.ID) - int(id) })
		r.assert(first+len(page) <= len(final) && slices.Equal(page, final[first:first+len(page)]), "a page differs from the final list: %v", read)
		if len(page) > 0 {
			afterID = page[len(page)-1].ID
		}
		lastIDs = append(lastIDs, observation{afterID, &read})
	}
	checkMonotonic("the last cue ID", lastIDs, r)
}

// checkGoOnce: each accepted GO fires the cue that its operator saw, and nothing else advances the show.
func checkGoOnce(h history, r *result) {
	fired, previousNumber := map[uint64]string{}, uint64(0)
	for _, c := range getFinalCues(h) {
		if c.Number != "" {
			r.assert(parseNumber(c.Number) == previousNumber%showCueCount+1, "show cue %s follows %d", c.Number, previousNumber)
			fired[c.Revision], previousNumber = c.Number, parseNumber(c.Number)
		}
	}
	undecidedCount := 0
	for _, command := range h.getCommands("go") {
		status, expected := decodeJSON[playback](command.Response), decodeJSON[map[string]string](command.Request)["expected_next"]
		if !command.isDecided() {
			undecidedCount++
		} else if command.isSuccess() && !status.Repeated {
			r.assert(fired[status.Revision] == expected, "%v fired show cue %q", command, fired[status.Revision])
			delete(fired, status.Revision)
		}
	}
	r.assert(len(fired) <= undecidedCount, "show cues fired without an accepted GO, by revision: %v", fired)
}

// checkFrames: a frame has the colour of the cue that its revision names, and never mixes two live source frames.
func checkFrames(h history, r *result) {
	cues := map[uint64]cue{}
	for _, c := range getFinalCues(h) {
		cues[c.Revision] = c
	}
	for _, read := range h.getSuccesses("frame") {
		frame := decodeJSON[frameSummary](read.Response)
		c, exists := cues[frame.Revision]
		if !exists || frame.Color == evacuationColor {
			continue
		}
		expected := c.Params.Color
		if c.Effect == "media" {
			expected = "#" + c.Params.Media[strings.LastIndex(c.Params.Media, "-")+1:]
		}
		r.assert(frame.IsUniform && frame.Frame >= c.StartFrame && (c.Effect == "live" || frame.Color == expected), "%v does not show %+v", read, c)
	}
}

// checkMedia: after an acknowledged upload, every hub serves the clip with the acknowledged checksum.
func checkMedia(h history, r *result) {
	checksums := map[string]string{}
	for _, upload := range h.getSuccesses("upload") {
		checksums[upload.Path] = strings.TrimPrefix(decodeJSON[struct{ SHA256 string }](upload.Response).SHA256, "sha256:")
	}
	for _, download := range h.getKinds("download").filter(operation.isDecided) {
		r.assert(download.Response == "sha256:"+checksums[download.Path], "expected checksum %s: %v", checksums[download.Path], download)
	}
}
