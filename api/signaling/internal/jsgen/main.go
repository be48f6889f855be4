// Command jsgen writes the browser client's message types and constants from package signaling.
// Run it in the repository's root directory, as `make generate` does.
package main

import (
	"log"
	"os"
	"path/filepath"
)

const (
	sourceDirectory = "api/signaling"
	outputDirectory = "web/client"
)

func main() {
	files, err := generateFiles(sourceDirectory)
	if err != nil {
		log.Fatal(err)
	}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(outputDirectory, name), []byte(content), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}
