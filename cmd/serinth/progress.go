package main

import (
	"fmt"
	"io"
	"os"
	"strings"
)

const (
	progressBarWidth = 30
	eraseLine        = "\r\x1b[K"
)

// progressBar redraws one line of a terminal. Elsewhere it prints each label once.
type progressBar struct {
	writer     io.Writer
	isTerminal bool
	line       string
}

func newProgressBar(writer io.Writer) *progressBar {
	bar := &progressBar{writer: writer}
	if file, isFile := writer.(*os.File); isFile {
		info, err := file.Stat()
		bar.isTerminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return bar
}

func (b *progressBar) draw(label string, share float64) {
	line := label + "\n"
	if b.isTerminal {
		line = fmt.Sprintf("%s%s [%-*s] %3.0f%%", eraseLine, label, progressBarWidth, strings.Repeat("#", int(share*progressBarWidth)), 100*share)
	}
	if line != b.line {
		b.line = line
		fmt.Fprint(b.writer, line)
	}
}

func (b *progressBar) clear() {
	if b.isTerminal && b.line != "" {
		fmt.Fprint(b.writer, eraseLine)
	}
}
