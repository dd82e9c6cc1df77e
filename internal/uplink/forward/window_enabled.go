//go:build adaptivewindow

package forward

func init() { isWindowAdaptive = true }
