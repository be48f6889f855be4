package localcluster

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/galewood-learning/galemeet/internal/localcluster/volatiledisk"
)

func (c *Cluster) getDataDirectory() string { return filepath.Join(c.options.Directory, "data") }

func (c *Cluster) getBackingDirectory() string { return c.getDataDirectory() + ".backing" }

func (c *Cluster) mountDisk() (err error) {
	if c.options.VolatileDisks {
		c.disk, err = volatiledisk.Mount(c.getDataDirectory(), c.getBackingDirectory())
	}
	return err
}

// unmountDisk removes a volatile disk with its data.
func (c *Cluster) unmountDisk() {
	if c.disk == nil {
		return
	}
	if err := errors.Join(c.disk.Unmount(), os.RemoveAll(c.getBackingDirectory())); err != nil {
		slog.Warn("remove the volatile disk", "error", err)
	}
}

// syncWrites stands for the kernel's write-back of data that has been on a disk for a long time.
func (c *Cluster) syncWrites(directory string) {
	if c.disk != nil {
		c.disk.SyncWrites(directory)
	}
}

// DropUnsyncedWrites gives a stopped global controller the disk that a power loss leaves.
// It needs Options.VolatileDisks.
func (p *Process) DropUnsyncedWrites() error {
	return p.cluster.disk.DropUnsyncedWrites(p.DataDirectory)
}

// DelaySyncs prolongs each fsync of a global controller by delay, until restore is called.
// It needs Options.VolatileDisks.
func (p *Process) DelaySyncs(delay time.Duration) (restore func()) {
	return p.cluster.disk.DelaySyncs(p.DataDirectory, delay)
}

func (p *Process) getSavedDiskDirectory() string { return p.DataDirectory + ".saved" }

// SaveDisk copies a global controller's data directory, pausing the process meanwhile.
func (p *Process) SaveDisk() error {
	return errors.Join(
		os.RemoveAll(p.getSavedDiskDirectory()),
		p.Pause(),
		os.CopyFS(p.getSavedDiskDirectory(), os.DirFS(p.DataDirectory)),
		p.Resume(),
	)
}

// EraseDisk gives a stopped global controller an empty disk.
func (p *Process) EraseDisk() error { return os.RemoveAll(p.DataDirectory) }

// RestoreSavedDisk gives a stopped global controller the stale disk of the last SaveDisk.
func (p *Process) RestoreSavedDisk() error {
	defer p.cluster.syncWrites(p.DataDirectory)
	return errors.Join(p.EraseDisk(), os.CopyFS(p.DataDirectory, os.DirFS(p.getSavedDiskDirectory())))
}
