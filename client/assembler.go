package client

import "bytes"

// maxPictureBytes bounds the memory of a picture that never ends.
const maxPictureBytes = 8 << 20

// PictureAssembler joins the delivered packets of one video source into pictures. After a
// gap it returns nothing until a keyframe. The zero value is ready for use.
type PictureAssembler struct {
	picture      Picture
	pictureBytes int
	// frame collects the last of picture.Frames. It is reused, so that each frame is allocated once.
	frame []byte
	// isSynchronized means that no packet is missing since the last keyframe.
	isSynchronized bool
}

// AddPacket copies a packet and returns the picture that it completes, which the caller owns.
func (a *PictureAssembler) AddPacket(packet *Packet) (picture Picture, isComplete bool) {
	isInsidePicture := len(a.picture.Frames) > 0
	switch {
	case packet.KeyframeStart:
		*a = PictureAssembler{picture: Picture{Keyframe: true}, frame: a.frame[:0], isSynchronized: true}
	case packet.AfterGap, a.pictureBytes > maxPictureBytes,
		isInsidePicture && packet.Timestamp != a.picture.Timestamp, !isInsidePicture && !packet.StartOfFrame:
		a.Reset()
	}
	if !a.isSynchronized {
		return Picture{}, false
	}
	if packet.StartOfFrame {
		a.finishFrame()
		a.picture.Frames = append(a.picture.Frames, nil)
	}
	a.frame = append(a.frame, packet.Data...)
	a.picture.Timestamp = packet.Timestamp
	a.pictureBytes += len(packet.Data)
	if !packet.EndOfPicture {
		return Picture{}, false
	}
	a.finishFrame()
	picture = a.picture
	*a = PictureAssembler{frame: a.frame, isSynchronized: true}
	return picture, true
}

func (a *PictureAssembler) finishFrame() {
	if count := len(a.picture.Frames); count > 0 {
		a.picture.Frames[count-1], a.frame = bytes.Clone(a.frame), a.frame[:0]
	}
}

// NeedsKeyframe reports whether the assembler discards packets until the next keyframe.
func (a *PictureAssembler) NeedsKeyframe() bool { return !a.isSynchronized }

// Reset makes the assembler wait for a keyframe, for a caller that has dropped a picture.
func (a *PictureAssembler) Reset() { *a = PictureAssembler{} }
