package config

import (
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// respell lets a flag's value be typed as people do, whether it comes from a flag, a variable or a file. A flag with no
// separator holds the user's own text, such as a task's environment, and is left alone.
func respell(flag *kong.Flag) {
	var tidy func(string) (string, error)
	switch {
	case flag.Enum != "":
		tidy = func(text string) (string, error) { return enumValue(text, flag.EnumSlice()), nil }
	case flag.IsMap() && flag.Tag.MapSep > 0:
		tidy = func(text string) (string, error) { return tidyPairs(text, flag.Tag.MapSep) }
	case flag.Target.Kind() == reflect.Slice && flag.Tag.Sep > 0:
		numbers := reflect.Zero(flag.Target.Type().Elem()).CanUint()
		tidy = func(text string) (string, error) {
			items := splitList(text, flag.Tag.Sep)
			if numbers && len(items) <= strings.Count(text, string(flag.Tag.Sep)) { // As when a script's variable is empty.
				return "", fmt.Errorf("%.60q lacks a number", text)
			}
			return kong.JoinEscaped(items, flag.Tag.Sep), nil
		}
	default:
		return
	}
	mapper := flag.Mapper
	flag.Mapper = kong.MapperFunc(func(call *kong.DecodeContext, into reflect.Value) error {
		if text, ok := call.Scan.Peek().Value.(string); ok {
			text, err := tidy(text)
			if err != nil {
				return err
			}
			call.Scan.PushTyped(text, call.Scan.Pop().Type)
		}
		if !flag.Tag.Has("distinct") {
			return mapper.Decode(call, into)
		}
		return decodeDistinct(mapper, call, into)
	})
}

// decodeDistinct is for a map with the tag "distinct", to whose keys a repeat of its flag may give no other values.
func decodeDistinct(mapper kong.Mapper, call *kong.DecodeContext, into reflect.Value) error {
	pairs, _ := reflect.TypeAssert[map[string]string](into)
	before := maps.Clone(pairs)
	if err := mapper.Decode(call, into); err != nil {
		return err
	}
	for key, value := range before {
		if pairs[key] != value {
			return fmt.Errorf("%.60q is given twice", key)
		}
	}
	return nil
}

// enumValue returns the choice that text spells in any case, or else text, for kong to refuse.
func enumValue(text string, choices []string) string {
	if i := slices.IndexFunc(choices, func(c string) bool { return strings.EqualFold(c, text) }); i >= 0 {
		return choices[i]
	}
	return text
}

// splitList drops the spaces around each item, and the items that are empty.
func splitList(text string, separator rune) (items []string) {
	for _, item := range kong.SplitEscaped(text, separator) {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	return items
}

// anotherPair finds what would be a second pair, had the right separator come before it.
var anotherPair = regexp.MustCompile(`[\s;][^\s;=]+\s*=`)

func tidyPairs(text string, separator rune) (string, error) {
	items, seen := splitList(text, separator), map[string]bool{}
	for i, item := range items {
		key, value, ok := strings.Cut(item, "=")
		key, value = strings.TrimSpace(key), strings.TrimSpace(value)
		switch {
		case !ok || key == "" || strings.ContainsAny(key, "{[\"'"):
			return "", fmt.Errorf("%.60q is not KEY=VALUE", item)
		case anotherPair.MatchString(value):
			return "", fmt.Errorf("%.60q needs %q between its pairs", item, string(separator))
		case seen[key]:
			return "", fmt.Errorf("%.60q is given twice", key)
		}
		items[i], seen[key] = key+"="+value, true
	}
	return kong.JoinEscaped(items, separator), nil
}
