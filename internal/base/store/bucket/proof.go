package bucket

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

var (
	errWebPage       = errors.New("the reply is a web page, and not S3's; is a proxy in the way?")
	errStrayNotFound = errors.New("the reply is a 404 that is not S3's; is a proxy in the way?")
	errStraySuccess  = errors.New("the reply claims success, but is not what S3 sends for that request; is a proxy in the way?")
	errOtherRange    = errors.New("the reply is not the range of the object that was asked for")
)

// mostXML bounds a reply that is not an object. A full page of a listing has 1,000 keys of up to 1 KiB.
const mostXML = 16 << 20

// replies lets a success through only if it has the form that S3 gives to that request. The client goes by the status alone: it
// takes any 200 for a write that was stored, and any XML for a listing with nothing in it.
type replies struct{ http.RoundTripper }

func (t replies) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	reply.Body = readCloser{moving(request.Context(), reply.Body), reply.Body} // The white space of a slow completion counts.
	switch {
	case reply.StatusCode/100 != http.StatusOK/100:
	case request.Method == http.MethodGet && request.URL.RawQuery == "":
		err = checkObject(request, reply)
	default:
		err = checkResult(request, reply)
	}
	if err != nil {
		return nil, errors.Join(err, reply.Body.Close())
	}
	return reply, nil
}

func isWebPage(reply *http.Response) bool {
	return strings.HasPrefix(reply.Header.Get("Content-Type"), "text/html")
}

// checkObject leaves it to the client to refuse a reply with no Last-Modified.
func checkObject(request *http.Request, reply *http.Response) error {
	var from, to, first, last int64
	var size string                                                           // It may be "*".
	_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &from, &to) // With none, it is from the start.
	_, unranged := fmt.Sscanf(reply.Header.Get("Content-Range"), "bytes %d-%d/%s", &first, &last, &size)
	switch {
	case isWebPage(reply):
		return errWebPage
	case unranged != nil && reply.StatusCode == http.StatusOK && from == 0, // A server may ignore a range.
		unranged == nil && first == from && (last == to || size == strconv.FormatInt(last+1, 10)):
		return nil
	}
	return errOtherRange
}

// checkResult reads a reply that is not an object, and puts its body back.
func checkResult(request *http.Request, reply *http.Response) error {
	body, err := io.ReadAll(io.LimitReader(reply.Body, mostXML))
	if err != nil {
		return err
	}
	body = bytes.TrimSpace(body)
	reply.Body = readCloser{bytes.NewReader(body), reply.Body}
	switch root := rootOf(body); {
	case root == "Error":
		reply.StatusCode = http.StatusInternalServerError // So that the client reads it.
	case isWebPage(reply) && len(body) > 0: // Google gives this type to replies with no body.
		return errWebPage
	case request.Method == http.MethodPut && (len(body) > 0 || reply.Header.Get("ETag") == ""),
		request.Method == http.MethodPost && !strings.Contains(root, "MultipartUpload"),
		request.URL.Query().Has("list-type") && !strings.HasPrefix(root, "List"):
		return errStraySuccess
	}
	return nil
}

// rootOf returns the name of the first element, or nothing if the text is not XML.
func rootOf(text []byte) string {
	for decoder := xml.NewDecoder(bytes.NewReader(text)); ; {
		token, err := decoder.Token()
		if element, is := token.(xml.StartElement); is || err != nil {
			return element.Name.Local
		}
	}
}
