package ledger

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
)

// A backup is a ReadResponse with every record, in gzip, whose checksum covers it.
const (
	backupName     = "ferry-ledger-1"
	maxBackupBytes = 1 << 31 // protobuf's own limit, and fifty times a full fleet
)

// Backup writes all that the ledger held at one instant, and counts the records.
func (c *Client) Backup(ctx context.Context, w io.Writer) (int, error) {
	all, err := c.list(ctx, "")
	if err != nil {
		return 0, err
	}
	body, err := proto.Marshal(all)
	if err != nil {
		return 0, err
	}
	zip := gzip.NewWriter(w)
	zip.Name, zip.Comment = backupName, clusterOf(c.id)
	_, err = zip.Write(body)
	return len(all.Records), errors.Join(err, zip.Close())
}

func clusterOf(id *pki.Identity) string { return fmt.Sprintf("%x", id.Cluster()) }

// ParseBackup reads what Backup wrote in the cluster to which id belongs.
func ParseBackup(file []byte, id *pki.Identity) ([]*ledgerv1.Record, error) {
	zip, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil || zip.Name != backupName {
		return nil, errors.New("the file is not a backup that `ferry store backup` made")
	}
	if zip.Comment != "" && zip.Comment != clusterOf(id) { // older backups do not name their cluster
		return nil, errors.New("the file is a backup of another cluster, which has another certificate authority; nothing was restored")
	}
	var backup ledgerv1.ReadResponse
	body, err := io.ReadAll(io.LimitReader(zip, maxBackupBytes))
	if err == nil {
		err = proto.Unmarshal(body, &backup)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup is damaged: %w; use an earlier one", err)
	}
	return backup.Records, nil
}
