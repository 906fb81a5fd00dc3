package ledger

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"crypto"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
)

// A backup is a ReadResponse with every record, in gzip, whose checksum covers it. The header's extra
// field has the seals of its key.
const (
	backupName      = "ferry-ledger-2"
	plainBackupName = "ferry-ledger-1" // has nothing encrypted

	recordsField  = 3                          // of a ReadResponse
	maxFieldBytes = 4 * ledgerv1.MaxWriteBytes // more than any record
)

// Backup writes all that the ledger held at one instant, and counts the records.
func (c *Client) Backup(ctx context.Context, w io.Writer) (int, error) {
	all, err := c.list(ctx, "")
	if err != nil {
		return 0, err
	}
	key, err := c.newBackupKey(c.membersCertificates(ctx))
	if err != nil {
		return 0, err
	}
	return len(all.Records), c.pack(w, backupName, key, all)
}

// pack writes records as one gzip stream. If that has a name, it names the cluster too. It leaves
// the records encrypted.
func (c *Client) pack(w io.Writer, name string, key backupKey, records *ledgerv1.ReadResponse) error {
	if err := key.encrypt(records.Records); err != nil {
		return err
	}
	body, err := proto.Marshal(records)
	if err != nil {
		return err
	}
	zip, _ := gzip.NewWriterLevel(w, gzip.BestSpeed) // which is a valid level
	if name != "" {
		zip.Name, zip.Comment, zip.Extra = name, clusterOf(c.id), key.seals
	}
	_, err = zip.Write(body)
	return errors.Join(err, zip.Close())
}

func clusterOf(id *pki.Identity) string { return fmt.Sprintf("%x", id.Cluster()) }

// ParseBackup reads what Backup or KeepBackups wrote in the cluster to which id belongs. If neither
// its key nor the others open the definitions, it returns all other records, and ErrSealed.
func ParseBackup(file []byte, id *pki.Identity, keys ...crypto.PrivateKey) ([]*ledgerv1.Record, error) {
	zip, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil || !slices.Contains([]string{backupName, continuousName, plainBackupName, plainContinuousName}, zip.Name) {
		return nil, errors.New("the file is not a backup that `ferry store backup` made")
	}
	if zip.Comment != "" && zip.Comment != clusterOf(id) { // older backups do not name their cluster
		return nil, errors.New("the file is a backup of another cluster, which has another certificate authority; nothing was restored")
	}
	var records []*ledgerv1.Record
	header := zip.Header
	if header.Name == continuousName || header.Name == plainContinuousName {
		records, err = readContinuous(file)
	} else {
		records, err = readRecords(bufio.NewReader(zip))
	}
	if err == nil && (header.Name == backupName || header.Name == continuousName) && slices.ContainsFunc(records, isSecret) {
		secret := id.Unseal(header.Extra, keys)
		if secret == nil {
			return slices.DeleteFunc(records, isSecret), ErrSealed
		}
		err = decrypt(records, secret)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup is damaged: %w; use an earlier one", err)
	}
	return records, nil
}

// readRecords decodes a ReadResponse one field at a time, since it can be as large as the store.
func readRecords(body *bufio.Reader) (records []*ledgerv1.Record, err error) {
	for {
		tag, err := binary.ReadUvarint(body)
		if errors.Is(err, io.EOF) { // which gzip gives only if the checksum is right
			return records, nil
		} else if err != nil {
			return nil, err
		}
		size, err := binary.ReadUvarint(body)
		switch field, kind := protowire.DecodeTag(tag); {
		case err != nil, kind == protowire.VarintType: // then that was the whole value
		case kind != protowire.BytesType || size > maxFieldBytes:
			err = fmt.Errorf("its field %d cannot be read", field)
		case field != recordsField:
			_, err = body.Discard(int(size))
		default:
			record, text := new(ledgerv1.Record), make([]byte, size)
			if _, err = io.ReadFull(body, text); err == nil {
				err = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, record)
			}
			records = append(records, record)
		}
		if err != nil {
			return nil, err
		}
	}
}
