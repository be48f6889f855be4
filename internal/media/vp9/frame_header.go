package vp9

import "errors"

const (
	frameMarker    = 2
	syncCodeBits   = 24
	referenceCount = 8
	colorSpaceRGB  = 7
)

var errInvalidFrameHeader = errors.New("vp9: the uncompressed frame header is truncated or invalid")

// Size is the size of a frame in pixels.
type Size struct{ Width, Height int }

// frameHeader has the parts of an uncompressed header (VP9 bitstream specification, section 6.2) that LayerMerger needs.
type frameHeader struct {
	// isRepetition is show_existing_frame. Such a frame has no other field.
	isRepetition, isKeyframe, isShown bool
	size                              Size
	// refreshedReferences has one bit per reference buffer.
	refreshedReferences int
	// These offsets are in bits.
	showFrameOffset, renderSizeOffset, renderSizeEndOffset, endOffset int
}

// bitReader returns zeros beyond the end of data.
type bitReader struct {
	data   []byte
	offset int
}

func (r *bitReader) readBits(count int) (value int) {
	for end := r.offset + count; r.offset < end; r.offset++ {
		if value <<= 1; r.offset/8 < len(r.data) {
			value |= int(r.data[r.offset/8] >> (7 - r.offset%8) & 1)
		}
	}
	return value
}

func (r *bitReader) readFlag() bool { return r.readBits(1) == 1 }

// skipOptionalFields skips fields that each follow a flag for their presence.
func (r *bitReader) skipOptionalFields(fieldCount, fieldBits int) {
	for range fieldCount {
		if r.readFlag() {
			r.offset += fieldBits
		}
	}
}

func (r *bitReader) readSize() Size { return Size{r.readBits(16) + 1, r.readBits(16) + 1} }

func parseFrameHeader(frame []byte, referenceSizes *[referenceCount]Size) (header frameHeader, _ error) {
	r := &bitReader{data: frame}
	if r.readBits(2) != frameMarker {
		return header, errInvalidFrameHeader
	}
	profile := r.readBits(1) + 2*r.readBits(1)
	if profile == 3 {
		r.offset++
	}
	if header.isRepetition = r.readFlag(); header.isRepetition {
		return header, nil
	}
	header.isKeyframe = !r.readFlag()
	header.showFrameOffset = r.offset
	header.isShown = r.readFlag()
	isErrorResilient := r.readFlag()
	isIntraOnly := !header.isKeyframe && !header.isShown && r.readFlag()
	if !header.isKeyframe && !isErrorResilient {
		r.offset += 2 // reset_frame_context
	}
	if header.isKeyframe || isIntraOnly {
		header.parseIntraFields(r, profile)
	} else {
		header.parseInterFields(r, referenceSizes)
	}
	if !isErrorResilient {
		r.offset += 2 // refresh_frame_context, frame_parallel_decoding_mode
	}
	r.offset += 2 + 6 + 3 // frame_context_idx, loop_filter_level, loop_filter_sharpness
	if hasFilterDeltas := r.readFlag(); hasFilterDeltas && r.readFlag() {
		r.skipOptionalFields(6, 7)
	}
	r.offset += 8 // base_q_idx
	r.skipOptionalFields(3, 5)
	r.skipSegmentation()
	r.skipTileInfo(header.size.Width)
	header.endOffset = r.offset + 16 // header_size_in_bytes
	if header.endOffset > 8*len(frame) || header.size.Width == 0 {
		return header, errInvalidFrameHeader
	}
	return header, nil
}

func (h *frameHeader) parseIntraFields(r *bitReader, profile int) {
	r.offset += syncCodeBits
	if h.isKeyframe || profile > 0 {
		r.skipColorConfig(profile)
	}
	if h.refreshedReferences = 1<<referenceCount - 1; !h.isKeyframe {
		h.refreshedReferences = r.readBits(referenceCount)
	}
	h.size = r.readSize()
	h.locateRenderSize(r)
}

func (h *frameHeader) parseInterFields(r *bitReader, referenceSizes *[referenceCount]Size) {
	h.refreshedReferences = r.readBits(referenceCount)
	// Each index is followed by its sign bias.
	references, hasSize := [...]int{r.readBits(4) >> 1, r.readBits(4) >> 1, r.readBits(4) >> 1}, false
	for _, reference := range references {
		if hasSize = r.readFlag(); hasSize {
			h.size = referenceSizes[reference]
			break
		}
	}
	if !hasSize {
		h.size = r.readSize()
	}
	h.locateRenderSize(r)
	r.offset++ // allow_high_precision_mv
	if isFilterSwitchable := r.readFlag(); !isFilterSwitchable {
		r.offset += 2
	}
}

func (h *frameHeader) locateRenderSize(r *bitReader) {
	h.renderSizeOffset = r.offset
	r.skipOptionalFields(1, 32)
	h.renderSizeEndOffset = r.offset
}

func (r *bitReader) skipColorConfig(profile int) {
	if profile >= 2 {
		r.offset++ // ten_or_twelve_bit
	}
	isRGB, hasSubsampling := r.readBits(3) == colorSpaceRGB, profile%2 == 1
	switch {
	case !isRGB && hasSubsampling:
		r.offset += 4 // color_range, subsampling_x, subsampling_y, reserved_zero
	case !isRGB || hasSubsampling:
		r.offset++ // color_range or reserved_zero
	}
}

func (r *bitReader) skipSegmentation() {
	if isEnabled := r.readFlag(); !isEnabled {
		return
	}
	if updatesMap := r.readFlag(); updatesMap {
		r.skipOptionalFields(7, 8)
		if isTemporal := r.readFlag(); isTemporal {
			r.skipOptionalFields(3, 8)
		}
	}
	if updatesData := r.readFlag(); updatesData {
		r.offset++ // segmentation_abs_or_delta_update
		const segmentCount = 8
		for range segmentCount {
			for _, featureBits := range [...]int{9, 7, 2, 0} {
				r.skipOptionalFields(1, featureBits)
			}
		}
	}
}

func (r *bitReader) skipTileInfo(width int) {
	const superblockPixels, minTileSuperblocks, maxTileSuperblocks = 64, 4, 64
	superblockCount, columnsLog2 := (width+superblockPixels-1)/superblockPixels, 0
	for maxTileSuperblocks<<columnsLog2 < superblockCount {
		columnsLog2++
	}
	for superblockCount>>(columnsLog2+1) >= minTileSuperblocks && r.readFlag() {
		columnsLog2++
	}
	r.skipOptionalFields(1, 1) // tile_rows_log2
}
