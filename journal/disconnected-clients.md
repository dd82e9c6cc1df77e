# A client that disconnects during a response

## Problem

Hubs logged `http2: panic serving ... broken pipe` with a stack. huma panics when its format's `Marshal` fails, and the JSON encoder
returns write errors. huma makes an exception if the request's context is already cancelled, but over HTTP/2 the write can fail first.

Closing the TCP connection at the start of a 2 MiB response, 300 times for each protocol:

| Panics logged | HTTP/1.1 | HTTP/2 |
|---|---|---|
| Before | 0 | 1 |
| After | 0 | 0 |

That is too rare for a test, so the test uses a response writer that fails while the context is still live.

## Options

| Option | Verdict |
|---|---|
| Rely on huma's exception | The earlier assumption, and wrong: it depends on a race, and a write timeout need not cancel the context |
| Recover, and panic with `http.ErrAbortHandler` for network errors | Not built. HTTP/2's errors are unexported, so it would match text. huma also prints a failed error response to standard error |
| Filter the server's log | Not built. It would match text too, and could hide a real panic |
| **A `huma.Format` whose `Marshal` discards write errors** | Chosen. An encoding error still panics and is logged |

huma no longer sees a failed write, so it no longer sets status 499 after the first status. The wrapper that suppressed that second status is gone.
