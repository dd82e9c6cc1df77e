package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestPromisesPageNamesExistingTestsAndEveryCheck(t *testing.T) {
	const moduleRoot = "../.."
	page, err := os.ReadFile(filepath.Join(moduleRoot, "docs/promises.md"))
	if err != nil {
		t.Fatal(err)
	}
	var sources strings.Builder
	err = filepath.WalkDir(moduleRoot, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		sources.Write(source)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(string(page), -1) {
		if name := match[1]; name != "TestName" && !strings.Contains(sources.String(), "func "+name+"(") {
			t.Errorf("docs/promises.md names %s, which does not exist", name)
		}
	}
	for name := range checks {
		if !strings.Contains(string(page), "`"+name+"`") {
			t.Errorf("docs/promises.md does not name the check %s", name)
		}
	}
}
