package render

func (r *Renderer) getLiveShader(at moment) (shader, error) {
	if r.sources.Live == nil {
		return fillBlack, nil
	}
	getFrame := r.sources.Live.GetLiveFrame
	if at.isHeld {
		getFrame = r.getHeldLiveFrame
	}
	live, hasArrived := getFrame(at.frame)
	if !hasArrived {
		return nil, ErrLiveFrameMissing
	}
	return newSeatPixelShader(live.RGB, live.Level), nil
}

// heldLiveFrameCount covers the holds between the frame that is playing and the newest that is rendered.
const heldLiveFrameCount = 4

type numberedLiveFrame struct {
	*LiveFrame
	frame uint32
}

// getHeldLiveFrame retains the live frame that it returns, because a hold outlasts the source's buffer.
func (r *Renderer) getHeldLiveFrame(frame uint32) (LiveFrame, bool) {
	r.heldLiveMutex.Lock()
	defer r.heldLiveMutex.Unlock()
	for _, held := range r.heldLive {
		if held.LiveFrame != nil && held.frame == frame {
			return *held.LiveFrame, true
		}
	}
	live, hasArrived := r.sources.Live.GetLiveFrame(frame)
	if hasArrived {
		r.heldLive[r.nextHeldLive], r.nextHeldLive = numberedLiveFrame{&live, frame}, (r.nextHeldLive+1)%heldLiveFrameCount
	}
	return live, hasArrived
}
