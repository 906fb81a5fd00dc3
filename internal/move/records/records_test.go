package records

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/tallowmere/ferry/internal/move/gcm"
	"github.com/tallowmere/ferry/internal/system/must"
)

func connection(name string) Exporter {
	return func(label string, context []byte, length int) ([]byte, error) {
		return hkdf.Key(sha256.New, []byte(name), context, label, length)
	}
}

func random(length int) []byte {
	text := make([]byte, length)
	rand.NewChaCha8([32]byte{byte(length)}).Read(text)
	return text
}

// seal returns the records of each text.
func seal(export Exporter, limit int, texts ...[]byte) (sealed [][]byte) {
	var out []byte
	w := NewWriter(&out, export)
	w.keys.limit = limit
	for _, text := range texts {
		must.Get(w.Write(text))
		sealed, out = append(sealed, out), nil
	}
	return sealed
}

func TestTextArrivesHoweverTheStreamIsCutUp(t *testing.T) {
	const limit = 2 * maxRecord
	texts := [][]byte{random(1), nil, random(5*maxRecord + 3), random(4), random(4096), random(maxRecord)}
	stream := slices.Concat(seal(connection("a"), limit, texts...)...)
	for _, cutUp := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader, iotest.TimeoutReader} {
		r := NewReader(cutUp(bytes.NewReader(stream)), connection("a"))
		r.keys.limit = limit
		var got bytes.Buffer
		_, err := got.ReadFrom(r)
		if err == iotest.ErrTimeout {
			_, err = got.ReadFrom(r)
		}
		if err != nil || !bytes.Equal(got.Bytes(), slices.Concat(texts...)) {
			t.Errorf("%d bytes arrived, and then %v", got.Len(), err)
		}
	}
}

// This reader shares no code with the package, so it also keeps the format from changing.
func TestRecordsAreStandardGCMUnderKeysThatWearOut(t *testing.T) {
	text, export := random(3000), connection("a")
	for number, record := range seal(export, 3*(3000+16)+100, slices.Repeat([][]byte{text}, 10)...) {
		keys := must.Get(export("EXPORTER-ferry-records-1", []byte{7: byte(number / 3 * 3)}, 28))
		keys[27] ^= byte(number)
		got, err := must.Get(cipher.NewGCM(must.Get(aes.NewCipher(keys[:16])))).Open(nil, keys[16:], record[4:], nil)
		if err != nil || !bytes.Equal(got, text) || binary.BigEndian.Uint32(record) != 3000 {
			t.Errorf("record %d: %v", number, err)
		}
	}
}

func TestNothingIsGivenOutFromAWrongRecordOn(t *testing.T) {
	texts := [][]byte{random(2000), random(5000), random(5000)}
	good := seal(connection("a"), keyLimit, texts...)
	flip := func(at int) []byte {
		record := bytes.Clone(good[1])
		record[at] ^= 8
		return record
	}
	for story, second := range map[string][]byte{
		"dropped":                 nil,
		"replaced by the first":   good[0],
		"from another connection": seal(connection("b"), keyLimit, texts...)[1],
		"too long":                flip(0),
		"shortened":               flip(3),
		"changed":                 flip(100),
		"with a changed tag":      flip(len(good[1]) - 1),
		"changed, and then right": slices.Concat(flip(100), good[1]),
		"empty":                   make([]byte, headerSize+gcm.TagSize),
	} {
		r := NewReader(bytes.NewReader(slices.Concat(good[0], second, good[2])), connection("a"))
		got, err := io.ReadAll(r)
		more, again := io.ReadAll(r)
		if err == nil || again == nil || !bytes.Equal(got, texts[0]) || len(more) > 0 {
			t.Errorf("second record %s: got %d bytes and %v, then %d and %v", story, len(got), err, len(more), again)
		}
	}
	for _, length := range []int{1, headerSize, 100, len(good[0]) - 1} {
		if got, err := io.ReadAll(NewReader(bytes.NewReader(good[0][:length]), connection("a"))); len(got) > 0 || err != io.ErrUnexpectedEOF {
			t.Errorf("%d bytes of a record gave %d, and %v", length, len(got), err)
		}
	}
}

func FuzzAReaderGivesOutOnlyWhatWasWritten(f *testing.F) {
	texts := [][]byte{random(4), random(1500), random(30)}
	f.Add(slices.Concat(seal(connection("a"), keyLimit, texts...)...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if got, _ := io.ReadAll(NewReader(bytes.NewReader(stream), connection("a"))); !bytes.HasPrefix(slices.Concat(texts...), got) {
			t.Errorf("got %x", got)
		}
	})
}

func TestOnlyCheckedBytesOfOneRecordAreLent(t *testing.T) {
	texts := [][]byte{random(5000), random(5000), random(5000)}
	sealed := seal(connection("a"), keyLimit, texts...)
	sealed[2][4000] ^= 1
	r := NewReader(bytes.NewReader(slices.Concat(sealed...)), connection("a"))
	for _, step := range []struct {
		length int
		want   []byte
	}{{3000, texts[0][:3000]}, {3000, nil}, {2000, texts[0][3000:]}, {5000, texts[1]}} {
		if got, err := r.Lend(step.length); err != nil || !bytes.Equal(got, step.want) {
			t.Errorf("asking for %d bytes gave %d, and %v", step.length, len(got), err)
		}
	}
	for range 2 {
		if got, err := r.Lend(1); got != nil || err == nil {
			t.Errorf("a damaged record gave %d bytes, and %v", len(got), err)
		}
	}
}
