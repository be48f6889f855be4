package report

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// GetHTMLPath returns the path of the HTML report that accompanies the JSON report at jsonPath.
func GetHTMLPath(jsonPath string) string { return strings.TrimSuffix(jsonPath, ".json") + ".html" }

// WriteFiles writes the JSON report to jsonPath and the HTML report beside it.
func (r *Report) WriteFiles(jsonPath string) error {
	if err := writeFile(jsonPath, r.WriteJSON); err != nil {
		return err
	}
	return writeFile(GetHTMLPath(jsonPath), r.WriteHTML)
}

func writeFile(path string, write func(io.Writer) error) error {
	var content bytes.Buffer
	err := write(&content)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o755)
	}
	if err == nil {
		err = os.WriteFile(path, content.Bytes(), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write report %s: %w", path, err)
	}
	return nil
}
