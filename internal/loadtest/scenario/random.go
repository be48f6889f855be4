package scenario

import (
	"math"
	"math/rand/v2"
	"time"
)

// stream is a deterministic random stream. Every entity, and every purpose within it, derives its
// own, so that a change of scale or of one scenario field leaves all other draws as they were.
type stream struct {
	key       uint64
	generator rand.PCG
}

func newStream(key uint64) stream {
	s := stream{key: key}
	s.generator.Seed(mixBits(key), mixBits(^key))
	return s
}

// deriveStream returns the child stream of (name, index). It does not depend on the draws made from s.
func (s *stream) deriveStream(name string, index int) stream {
	const fnvPrime = 1099511628211
	key := mixBits(s.key)
	for position := range len(name) {
		key = (key ^ uint64(name[position])) * fnvPrime
	}
	return newStream(mixBits(key) + uint64(index))
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// drawFraction returns a uniform value in [0, 1).
func (s *stream) drawFraction() float64 { return float64(s.generator.Uint64()>>11) / (1 << 53) }

func (s *stream) drawIndex(count int) int { return int(s.drawFraction() * float64(count)) }

func (s *stream) drawUniform(bounds Range) float64 {
	return bounds.Min + s.drawFraction()*(bounds.Max-bounds.Min)
}

// drawRate is log-uniform, or uniform if the range starts at 0.
func (s *stream) drawRate(bounds Range) float64 {
	if bounds.Min == 0 {
		return s.drawUniform(bounds)
	}
	return bounds.Min * math.Pow(bounds.Max/bounds.Min, s.drawFraction())
}

func (s *stream) drawDuration(bounds DurationRange) time.Duration {
	return bounds.Min + time.Duration(s.drawFraction()*float64(bounds.Max-bounds.Min))
}

func (s *stream) drawTriangular(low, mode, high float64) float64 {
	fraction := s.drawFraction()
	if fraction*(high-low) < mode-low {
		return low + math.Sqrt(fraction*(high-low)*(mode-low))
	}
	return high - math.Sqrt((1-fraction)*(high-low)*(high-mode))
}

// drawTime inverts a cumulative distribution. The share beyond its last point yields never.
func (s *stream) drawTime(distribution Curve) time.Duration {
	fraction := s.drawFraction()
	for index, point := range distribution {
		if fraction >= point.Value {
			continue
		}
		if index == 0 {
			return point.At
		}
		previous := distribution[index-1]
		return previous.At + time.Duration((fraction-previous.Value)/(point.Value-previous.Value)*float64(point.At-previous.At))
	}
	return never
}

// drawPoissonTimes returns the ascending event times of a Poisson process within interval.
func (s *stream) drawPoissonTimes(eventsPerMinute float64, interval Interval) []time.Duration {
	if eventsPerMinute == 0 {
		return nil
	}
	var times []time.Duration
	for at := float64(interval.Start); ; {
		at -= math.Log(1-s.drawFraction()) / eventsPerMinute * float64(time.Minute)
		if !(at < float64(interval.End)) {
			return times
		}
		times = append(times, time.Duration(at))
	}
}

// drawByShare returns the index of an element, with a probability proportional to its share.
func drawByShare[T any](s *stream, elements []T, getShare func(*T) float64) int {
	remainder := s.drawFraction() * sumShares(elements, getShare)
	for index := range elements {
		if remainder -= getShare(&elements[index]); remainder < 0 {
			return index
		}
	}
	return len(elements) - 1
}

func sumShares[T any](elements []T, getShare func(*T) float64) float64 {
	sum := 0.0
	for index := range elements {
		sum += getShare(&elements[index])
	}
	return sum
}

func getZoneShare(zone *Zone) float64                  { return zone.OriginShare }
func getLinkClassShare(class *LinkClass) float64       { return class.Share }
func getProviderShare(provider *ProviderGroup) float64 { return provider.Share }
func getNamedShare(entry *NamedValue) float64          { return entry.Value }
