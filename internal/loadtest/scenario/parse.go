package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/textfile"
	"github.com/galewood-learning/galemeet/internal/yamlfile"
	"github.com/galewood-learning/galemeet/scenarios"
)

// Load reads and validates a scenario file. A relative trace_file is resolved against its directory.
func Load(path string) (*Scenario, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	return parse(Source{FileName: path, Text: string(text)}, func(name string) (string, error) {
		if !filepath.IsAbs(name) {
			name = filepath.Join(filepath.Dir(path), name)
		}
		content, err := textfile.Read(name)
		return string(content), err
	})
}

// Parse validates a scenario whose text and trace files are in memory.
func Parse(source Source) (*Scenario, error) {
	return parse(source, func(name string) (string, error) {
		content, isPresent := source.TraceFiles[name]
		if !isPresent {
			return "", fmt.Errorf("%s: %w", name, os.ErrNotExist)
		}
		return content, nil
	})
}

func parse(source Source, readTraceFile func(name string) (string, error)) (*Scenario, error) {
	scenario := &Scenario{
		Cluster: Cluster{Rebalancing: true},
		Media:   Media{ScreenKbps: 300, ScreenFrameRate: 5, SlideBytes: 50_000, SlideInterval: 10 * time.Second},
	}
	if _, err := decodeDocument("defaults.yaml", scenarios.Defaults, scenario); err != nil {
		return nil, err
	}
	defaultLayouts := scenario.Layouts
	d, err := decodeDocument(source.FileName, []byte(source.Text), scenario)
	if err != nil {
		return nil, yamlfile.AddWhitespaceHint(err, []byte(source.Text))
	}
	d.checkRequired("", fieldTag{}, reflect.ValueOf(scenario).Elem())
	if d.err != nil {
		return nil, d.err
	}
	for _, layout := range defaultLayouts {
		if scenario.findLayout(layout.Name) == nil {
			scenario.Layouts = append(scenario.Layouts, layout)
		}
	}
	scenario.Source = Source{FileName: source.FileName, Text: source.Text, TraceFiles: map[string]string{}}
	scenario.traces = map[string]*link.Trace{}
	(&validator{decoder: d, scenario: scenario, readTraceFile: readTraceFile}).validate()
	if d.err != nil {
		return nil, d.err
	}
	return scenario, nil
}

// decodeDocument overrides the fields of scenario that text defines.
func decodeDocument(fileName string, text []byte, scenario *Scenario) (*decoder, error) {
	root, err := yamlfile.ParseDocument(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", fileName, err)
	}
	d := newDecoder(fileName)
	d.decodeValue(root, "", fieldTag{}, reflect.ValueOf(scenario).Elem())
	return d, d.err
}

func (s *Scenario) findLayout(name string) *Layout {
	index := slices.IndexFunc(s.Layouts, func(layout Layout) bool { return layout.Name == name })
	if index < 0 {
		return nil
	}
	return &s.Layouts[index]
}
