# thumbnails-never-start

**Found by** the model tester `media`.

**How it showed.** On a narrow link, new thumbnails got nothing after the speaker's encoder had stopped a layer without a keyframe.

**Cause.** They waited for the main tile's downshift, for which no keyframe is requested if the layer has stopped.

**Fix.** They wait only while the source still sends that layer.

**Cost.** None known.

**Test.** `TestStartThumbnailAfterMainTileLosesLayerWithoutKeyframe`.
