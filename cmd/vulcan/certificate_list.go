package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// certificateRow is one line of 'vulcan certificate list'.
type certificateRow struct {
	Name        string    `json:"name"`
	Role        string    `json:"role"`
	GrantedRole string    `json:"granted_role,omitempty"`
	Scope       string    `json:"scope"`
	Token       string    `json:"token"`
	Expiry      time.Time `json:"expiry,omitzero"`
	// State is "valid", "expired" or "revoked".
	State string `json:"state"`
}

func newCertificateListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "Show the certificates and tokens that the cluster has seen",
		Long: `Show each name that has joined, renewed or connected, with its role, its scope,
the expiry of its newest certificate and the token with which it joined.`,
		Example: "  vulcan certificate list --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.useControlClient(command.Context(), func(control *controlclient.Client) error {
				rows, err := listCertificates(command.Context(), control)
				if err != nil {
					return err
				}
				return options.printResult(rows, func(w io.Writer) { writeCertificates(w, rows) })
			})
		},
	}
}

func listCertificates(ctx context.Context, control *controlclient.Client) ([]certificateRow, error) {
	rows := []certificateRow{}
	records, err := control.ListCertificates(ctx)
	for _, record := range records {
		rows = append(rows, newCertificateRow(record))
	}
	return rows, err
}

func newCertificateRow(record *controlpb.CertificateRecord) certificateRow {
	row := certificateRow{
		Name: record.Name, Role: record.Role, GrantedRole: record.GrantedRole,
		Scope: record.Scope, Token: record.Token, State: "valid",
	}
	if record.ExpirySeconds != 0 {
		if row.Expiry = time.Unix(record.ExpirySeconds, 0).UTC(); row.Expiry.Before(time.Now()) {
			row.State = "expired"
		}
	}
	if record.IsRevoked {
		row.State = "revoked"
	}
	return row
}

func writeCertificates(w io.Writer, rows []certificateRow) {
	table := newTableWriter(w)
	defer table.Flush()
	fmt.Fprintln(table, "NAME\tROLE\tSTATE\tEXPIRY\tTOKEN\tSCOPE")
	for _, row := range rows {
		role, expiry := cmp.Or(row.Role, "-"), "-"
		if row.GrantedRole != "" {
			role += ":" + row.GrantedRole
		}
		if !row.Expiry.IsZero() {
			expiry = row.Expiry.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n",
			formatPath(row.Name), role, row.State, expiry, cmp.Or(row.Token, "-"), cmp.Or(row.Scope, "-"))
	}
}
