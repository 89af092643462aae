package config

import (
	"fmt"
	"io"
	"reflect"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// Print writes the settings in force for a parsed call, and where each came from, as a file that --config reads.
func Print(w io.Writer, call *kong.Context) error {
	file := yaml.Node{Kind: yaml.MappingNode}
	for _, flag := range call.Flags() {
		if !isSetting(flag) || flag.Hidden || flag.Target.Kind() == reflect.Pointer && flag.Target.IsNil() {
			continue
		}
		var value yaml.Node
		if err := value.Encode(shown(flag)); err != nil {
			return fmt.Errorf("--%s: %w", flag.Name, err)
		}
		if value.Kind != yaml.ScalarNode {
			value.Style = yaml.FlowStyle
		}
		value.LineComment = source(call, flag)
		file.Content = append(file.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: flag.Name}, &value)
	}
	return yaml.NewEncoder(w).Encode(&file)
}

func shown(flag *kong.Flag) any {
	if flag.Tag.Has("secret") && !flag.Target.IsZero() {
		return "(secret)"
	}
	return flag.Target.Interface()
}

func source(call *kong.Context, flag *kong.Flag) string {
	for _, step := range call.Path {
		switch {
		case step.Flag == flag && step.Resolved:
			return "file"
		case step.Flag == flag:
			return "flag"
		}
	}
	if inEnvironment(flag) {
		return "environment"
	}
	return "default"
}
