package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
)

func init() { registerClusterCommand(newClusterReissueCommand) }

const outputFlagUsage = "directory to create for the node (default: ROLE-N beside authority.yaml)"

// operatorDirectory is the directory with the authority file.
type operatorDirectory struct {
	path      string
	authority *config.Authority
	// cluster is the membership as of the last change made from this directory.
	cluster config.Cluster
}

// openOperatorDirectory reads the authority of the cluster in directory, or else in $SERINTH_DIR.
func openOperatorDirectory(directory string) (operatorDirectory, error) {
	if directory = cmp.Or(directory, os.Getenv(directoryVariable)); directory == "" {
		return operatorDirectory{}, exitError{exitCodeBadInput, fmt.Errorf("this command needs %s; name its directory with --dir or $%s", config.AuthorityFile, directoryVariable)}
	}
	_, tokenFile, err := readClusterDirectory(directory)
	opened := operatorDirectory{path: filepath.Dir(tokenFile)}
	if err == nil {
		opened.authority, opened.cluster, err = config.LoadAuthority(opened.path)
	}
	if err != nil {
		return opened, exitError{exitCodeBadInput, err}
	}
	return opened, nil
}

// chooseOutput returns the directory for the node name, which must be empty or absent.
func (d operatorDirectory) chooseOutput(output string, name config.Name) (string, error) {
	output = cmp.Or(output, filepath.Join(d.path, name.DirectoryName()))
	if entries, err := os.ReadDir(output); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", exitError{exitCodeBadInput, fmt.Errorf("%s is not an empty directory; choose another with --output", output)}
	}
	return output, nil
}

func describeNextStep(output string, name config.Name) string {
	return fmt.Sprintf("Move %s to the machine of %s, and run there: serinth %s --config DIR", output, name, name.Role())
}

func newClusterReissueCommand() *cobra.Command {
	var directory, output string
	cmd := &cobra.Command{
		Use: "reissue NAME", Short: "Write a member's directory again, with no data; needs no running hub", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := config.ParseName(args[0])
			if err != nil {
				return exitError{exitCodeBadInput, err}
			}
			operator, err := openOperatorDirectory(directory)
			if err != nil {
				return err
			}
			member, isMember := control.NewInitialMembership(operator.cluster).GetMember(name)
			if member.Name = name; !isMember && name.Role() != config.RoleGateway {
				return exitError{exitCodeBadInput, fmt.Errorf("%s is not a member according to %s", name, filepath.Join(operator.path, config.AuthorityFile))}
			}
			if output, err = operator.chooseOutput(output, name); err != nil {
				return err
			}
			if err := operator.authority.WriteNode(output, operator.cluster, member, false); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), describeNextStep(output, name))
			return nil
		},
	}
	cmd.Flags().StringVar(&directory, "dir", "", "directory with authority.yaml (default $"+directoryVariable+")")
	cmd.Flags().StringVar(&output, "output", "", outputFlagUsage)
	return cmd
}
