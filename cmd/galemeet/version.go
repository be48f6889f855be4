package main

import "runtime/debug"

// releaseVersion is set by the linker in release archives.
var releaseVersion string

func getVersion() string {
	if buildInfo, isKnown := debug.ReadBuildInfo(); releaseVersion == "" && isKnown {
		return buildInfo.Main.Version
	}
	return releaseVersion
}
