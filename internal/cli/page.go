package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/controller/page"
)

func init() { verbs = append(verbs, pageCommand) }

func pageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "page",
		Short: "View the controller's web page in a local browser, or save it to a file",
		Long: `Page prints a secret address on this machine's loopback interface, and serves the
controller's web page there until you interrupt it. Nothing can be changed through
that address. It saves you from installing a viewer's or an operator's certificate
in your browser, which you need in order to open the controller's page directly.`,
		Example: "  ferry page\n  ferry page --save drain.html",
		Args:    cobra.NoArgs,
	}
	port := cmd.Flags().Uint16("port", 0, "the port to serve on (default: any free port)")
	file := cmd.Flags().String("save", "", "save the page as it is now to this HTML `file`, instead of serving it")
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, _ []string) error {
		if *file != "" {
			return c.savePage(ctx, *file)
		}
		return c.servePage(ctx, *port)
	})
}

func (c *console) savePage(ctx context.Context, file string) error {
	if err := page.Save(ctx, c, file); err != nil {
		return err
	}
	return c.print(map[string]string{"file": file}, func(w io.Writer) { fmt.Fprintln(w, "saved:", file) })
}

func (c *console) servePage(ctx context.Context, port uint16) error {
	if _, err := c.Leader(ctx); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return badInput(fmt.Errorf("%w (choose another --port)", err))
	}
	// Other users of this machine can reach loopback, and so can any web site
	// that the browser has open. Neither knows the secret.
	secret := "/" + strings.ToLower(rand.Text())
	server := &http.Server{Handler: http.StripPrefix(secret, c.Proxy()), ReadHeaderTimeout: pageHeaderTimeout}
	defer context.AfterFunc(ctx, func() { server.Close() })()

	url := "http://" + listener.Addr().String() + secret + "/"
	if err := c.print(map[string]string{"url": url}, func(w io.Writer) { fmt.Fprintln(w, url) }); err != nil {
		return err
	}
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
