package bench

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
)

// FindCommit returns the commit of this binary. go run and go test embed none, and build from the
// working directory, so that is the fallback.
func FindCommit() string {
	settings := map[string]string{}
	if buildInfo, isKnown := debug.ReadBuildInfo(); isKnown {
		for _, setting := range buildInfo.Settings {
			settings[setting.Key] = setting.Value
		}
	}
	if revision := settings["vcs.revision"]; revision != "" {
		if settings["vcs.modified"] == "true" {
			return revision + "-dirty"
		}
		return revision
	}
	output, err := exec.Command("git", "describe", "--always", "--dirty", "--abbrev=40", "--exclude=*").Output()
	if err != nil {
		return "unknown"
	}
	return strings.TrimSpace(string(output))
}

// readProcField returns the value of the first "name: value" line of a file in /proc, or "".
func readProcField(path, name string) string {
	content, _ := os.ReadFile(path)
	if match := regexp.MustCompile(`(?m)^` + name + `\s*:\s*(.*)$`).FindSubmatch(content); match != nil {
		return string(match[1])
	}
	return ""
}

// readMemoryBytes returns the machine's memory, or 0 on a system without /proc.
func readMemoryBytes() int64 {
	kibibytes, _ := strconv.ParseInt(strings.TrimSuffix(readProcField("/proc/meminfo", "MemTotal"), " kB"), 10, 64)
	return kibibytes << 10
}

// DescribeHardware names the CPUs, the memory, the platform and the Go version.
func DescribeHardware() string {
	parts := []string{fmt.Sprintf("%d CPUs", runtime.NumCPU())}
	if model := readProcField("/proc/cpuinfo", "model name"); model != "" {
		parts[0] += " (" + model + ")"
	}
	if memoryBytes := readMemoryBytes(); memoryBytes > 0 {
		parts = append(parts, fmt.Sprintf("%d GiB", memoryBytes>>30))
	}
	return strings.Join(append(parts, runtime.GOOS+"/"+runtime.GOARCH, runtime.Version()), ", ")
}
