package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// BindRequest names the seat for a band. Without Row and Seat, Section is a standing zone, and any free position in it will do.
type BindRequest struct {
	Section     string `json:"section" minLength:"1" maxLength:"128"`
	Row         string `json:"row,omitempty" maxLength:"128"`
	Seat        string `json:"seat,omitempty" maxLength:"128"`
	IsReplacing bool   `json:"replace,omitempty" doc:"Retire the seat's band, if it has one, instead of failing with 409"`
}

// SwapRequest replaces one band with another.
type SwapRequest struct {
	OldBandID uint32 `json:"old_band_id" minimum:"1"`
	NewBandID uint32 `json:"new_band_id" minimum:"1"`
}

// Binding is a band's seat. For a retired band it is the last one, if that still exists.
type Binding struct {
	BandID    uint32 `json:"band_id"`
	Section   string `json:"section"`
	Row       string `json:"row"`
	Seat      string `json:"seat"`
	IsRetired bool   `json:"retired,omitempty"`
	IsPending bool   `json:"pending" doc:"The band has not yet reported its newest address"`
}

// BindingImport binds many bands at once.
type BindingImport struct {
	CSV         []byte `json:"csv" doc:"A file with the columns band_id, section, row and seat"`
	Encoding    string `json:"encoding,omitempty" doc:"Character encoding of a file without a byte-order mark. Default: utf-8"`
	IsExclusive bool   `json:"replace_all,omitempty" doc:"Also retire every band that the file omits"`
}

// BindingImportResult is the outcome of a [BindingImport].
type BindingImportResult struct {
	BoundCount int `json:"bound"`
}

// PendingBindings lists the bands that have not yet reported their newest address, newest change first.
type PendingBindings struct {
	Count    int       `json:"count" doc:"All of them, whatever the limit"`
	Bindings []Binding `json:"bindings"`
}

func getBindingPath(bandID uint32) string {
	return "/v1/bindings/" + strconv.FormatUint(uint64(bandID), 10)
}

// BindBand puts a band in a seat, and frees the seat that it had.
func (c *Client) BindBand(ctx context.Context, bandID uint32, request BindRequest) (Binding, error) {
	return doJSON[Binding](ctx, c, Request{Method: http.MethodPut, Path: getBindingPath(bandID), Body: request})
}

// UnbindBand retires a band: it goes dark and counts under no section.
func (c *Client) UnbindBand(ctx context.Context, bandID uint32) (Binding, error) {
	return doJSON[Binding](ctx, c, Request{Method: http.MethodDelete, Path: getBindingPath(bandID)})
}

// SwapBand gives the new band the old one's seat and retires the old one. It returns the new band's binding.
func (c *Client) SwapBand(ctx context.Context, oldBandID, newBandID uint32) (Binding, error) {
	return doJSON[Binding](ctx, c, Request{Method: http.MethodPost, Path: "/v1/bindings/swap", Body: SwapRequest{oldBandID, newBandID}})
}

// GetBinding reads a band's seat, linearizably.
func (c *Client) GetBinding(ctx context.Context, bandID uint32) (Binding, error) {
	return doJSON[Binding](ctx, c, Request{Path: getBindingPath(bandID)})
}

// ImportBindings applies a file as one change. It binds every row or none.
func (c *Client) ImportBindings(ctx context.Context, request BindingImport) (BindingImportResult, error) {
	return doJSON[BindingImportResult](ctx, c, Request{Method: http.MethodPost, Path: "/v1/bindings", Body: request, IsBulk: true})
}

// ResendAddresses broadcasts every seated band's address, for bands that were provisioned without one.
func (c *Client) ResendAddresses(ctx context.Context) error {
	return c.Do(ctx, Request{Method: http.MethodPost, Path: "/v1/bindings/resend", IsBulk: true}, nil)
}

// GetPendingBindings reads the first limit pending bands.
func (c *Client) GetPendingBindings(ctx context.Context, limit int) (PendingBindings, error) {
	return doJSON[PendingBindings](ctx, c, Request{Path: "/v1/bindings/pending", Query: url.Values{"limit": {strconv.Itoa(limit)}}})
}

// ExportBindings returns every seated band as CSV, in the form that [Client.ImportBindings] reads.
func (c *Client) ExportBindings(ctx context.Context) ([]byte, error) {
	return doJSON[[]byte](ctx, c, Request{Path: "/v1/bindings.csv", IsBulk: true})
}

// KeyRequest selects the bands of a key export.
type KeyRequest struct {
	BandIDs []uint32 `json:"band_ids,omitempty" maxItems:"2000000" doc:"Default: every seated band. Bands without a seat, such as spares, may be listed"`
}

// ExportBandKeys returns, as CSV, the secret keys and the address to provision each band with. It needs the operator's token.
func (c *Client) ExportBandKeys(ctx context.Context, bandIDs []uint32) ([]byte, error) {
	return doJSON[[]byte](ctx, c, Request{Method: http.MethodPost, Path: "/v1/bindings/keys", Body: KeyRequest{bandIDs}, IsBulk: true})
}
