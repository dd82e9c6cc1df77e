package platform

import (
	"strings"
	"testing"
)

func TestReplaceFileLeavesOnlyTheNewContent(t *testing.T) {
	fileSystem := DirectoryFS(t.TempDir())
	for _, content := range []string{"a longer first content", "second"} {
		if err := ReplaceFile(fileSystem, "state", []byte(content[:2]), []byte(content[2:])); err != nil {
			t.Fatal(err)
		}
		if data, err := ReadFile(fileSystem, "state"); string(data) != content || err != nil {
			t.Errorf("read %q with error %v, expected %q", data, err, content)
		}
	}
	if entries, err := fileSystem.ReadDir("."); len(entries) != 1 || err != nil {
		t.Errorf("directory holds %v, error %v", entries, err)
	}
}

func TestLockDirectoryExcludesASecondNode(t *testing.T) {
	directory := t.TempDir()
	unlock, err := LockDirectory(directory)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := LockDirectory(directory); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("second lock: error %v", err)
	}
	if err := unlock(); err != nil {
		t.Fatal(err)
	}
	if _, err := LockDirectory(directory); err != nil {
		t.Errorf("lock after release: %v", err)
	}
}
