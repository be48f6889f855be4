package browser

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"slices"
	"time"
)

// stopTimeout is how long Chromium may take to end before it is killed.
const stopTimeout = 5 * time.Second

// chromium is one headless browser with an empty profile.
type chromium struct {
	command *exec.Cmd
	// control is the DevTools pipe. Chromium ends when it is closed, and so when this process ends.
	control *os.File
	exited  chan struct{}
	logPath string
}

func findChromium() (string, error) {
	names := []string{cmp.Or(os.Getenv("CHROMIUM"), "chromium"), "chromium-browser", "google-chrome"}
	index := slices.IndexFunc(names, func(name string) bool { _, err := exec.LookPath(name); return err == nil })
	if index < 0 {
		return "", errors.New("none of chromium, chromium-browser and google-chrome is on PATH; set CHROMIUM to its path")
	}
	return names[index], nil
}

// startChromium opens pageURL. All its TCP connections go through the HTTP proxy at proxyURL.
func startChromium(pageURL, proxyURL, logPath string) (*chromium, error) {
	executable, err := findChromium()
	if err != nil {
		return nil, err
	}
	logFile, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	input, control, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer input.Close()
	profileDirectory, err := os.MkdirTemp("", "galemeet-chromium-")
	if err != nil {
		return nil, errors.Join(err, control.Close())
	}
	arguments := []string{
		"--headless", "--remote-debugging-pipe", "--user-data-dir=" + profileDirectory, "--enable-logging=stderr",
		"--proxy-server=" + proxyURL, "--proxy-bypass-list=<-loopback>", "--ignore-certificate-errors",
		"--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage",
		"--autoplay-policy=no-user-gesture-required", "--mute-audio", "--use-fake-ui-for-media-stream",
		"--allow-loopback-in-peer-connection", "--disable-features=WebRtcHideLocalIpsWithMdns",
	}
	if os.Getuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	c := &chromium{command: exec.Command(executable, append(arguments, pageURL)...), control: control, exited: make(chan struct{}), logPath: logPath}
	c.command.Stderr, c.command.ExtraFiles = logFile, []*os.File{input, logFile}
	if err := c.command.Start(); err != nil {
		return nil, errors.Join(err, control.Close(), os.RemoveAll(profileDirectory))
	}
	go func() {
		// The log has the cause of an exit, and a profile that remains is only a temporary directory.
		_, _ = c.command.Wait(), os.RemoveAll(profileDirectory)
		close(c.exited)
	}()
	return c, nil
}

func (c *chromium) stop() {
	_ = c.control.Close()
	defer time.AfterFunc(stopTimeout, func() { _ = c.command.Process.Kill() }).Stop()
	<-c.exited
}
