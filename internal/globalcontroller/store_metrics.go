package globalcontroller

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/galewood-learning/galemeet/internal/store"
)

// registerStoreMetrics exports the size of member.
func registerStoreMetrics(registry *prometheus.Registry, member *store.Member) {
	addGauge := func(name, help string, readValue func() float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "galemeet_store_" + name, Help: help}, readValue)
	}
	addGauge("file_bytes", "Size of the database file.", func() float64 {
		totalBytes, _ := member.GetSize()
		return float64(totalBytes)
	})
	addGauge("used_bytes", "Part of the database file that holds data.", func() float64 {
		_, usedBytes := member.GetSize()
		return float64(usedBytes)
	})
	addGauge("quota_bytes", "Size that the data should stay below. Writes continue beyond it.", func() float64 { return store.QuotaBytes })
	addGauge("disk_free_bytes", "Available space of the file system of the data directory, including the reserve for a restart.", func() float64 {
		freeBytes, err := member.GetFreeDiskBytes()
		if err != nil {
			return math.NaN()
		}
		return float64(freeBytes)
	})
}
