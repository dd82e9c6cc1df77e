package hub

import "github.com/serinth-live/serinth/web"

func init() {
	registerService(func(n *node) error {
		n.api.AddPositionOperations()
		n.api.SetPages(web.NewHandler())
		return nil
	})
}
