package main

import (
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

// The peers recognize a keyframe by the first byte of VP9's uncompressed header, which synthetic
// frames lack, so the driver puts it before each frame.
const (
	frameHeaderBytes = 1
	keyframeHeader   = 0x82
	interFrameHeader = 0x86
)

// packetizePicture returns the packets that galemeet's client sends for picture, with frame headers.
func packetizePicture(picture *client.Picture, pictureID uint16, maxPayloadBytes int) (packets []mediaPacket) {
	for layer, frame := range picture.Frames {
		isTopLayer := layer == len(picture.Frames)-1
		split := client.SplitFrame(len(frame), maxPayloadBytes, picture.Keyframe)
		for index := range split.PacketCount {
			descriptor := vp9.Descriptor{
				PictureID: pictureID & vp9.PictureIDMask, SpatialLayer: uint8(layer), StartOfFrame: index == 0, EndOfFrame: index == split.PacketCount-1,
				InterPicturePredicted: !picture.Keyframe, InterLayerPredicted: layer > 0, NotReferencedByUpperLayer: isTopLayer,
			}
			header := byte(interFrameHeader)
			if descriptor.IsKeyframeStart() {
				header, descriptor.SpatialLayerCount = keyframeHeader, uint8(len(picture.Frames))
				for described := range picture.Frames {
					descriptor.Resolutions[described] = getResolution(described)
				}
			}
			payload := descriptor.Append(nil)
			if descriptor.StartOfFrame {
				payload = append(payload, header)
			}
			start, end := split.GetRange(index)
			packets = append(packets, mediaPacket{payload: append(payload, frame[start:end]...), hasMarker: isTopLayer && descriptor.EndOfFrame})
		}
	}
	return packets
}

func getResolution(layer int) vp9.Resolution {
	shift := signaling.LayerCount - 1 - layer
	return vp9.Resolution{Width: 1280 >> shift, Height: 720 >> shift}
}
