package operator

// MaxPage is the most rows that the API gives at once.
const MaxPage = 10_000

// Collect gathers up to limit rows of a list, from the place after a name. Zero means all of them. It returns the
// place to go on from, which is empty at the end of the list.
func Collect[R any](after string, limit int, page func(after string, size uint32) ([]R, string, error)) (rows []R, next string, _ error) {
	for next = after; ; {
		size := MaxPage
		if limit > 0 {
			size = min(size, limit-len(rows))
		}
		more, token, err := page(next, uint32(size))
		if err != nil {
			return nil, "", err
		}
		if rows, next = append(rows, more...), token; next == "" || limit > 0 && len(rows) >= limit {
			return rows, next, nil
		}
	}
}
