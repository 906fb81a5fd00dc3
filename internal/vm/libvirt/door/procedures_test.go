package door

import (
	"reflect"
	"strings"
	"testing"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/digitalocean/go-libvirt/socket/dialers"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 2007. The test calls each of go-libvirt's methods that takes a domain or is in the table, and reads its number from the wire.
func TestEachProcedureAboutADomainIsInTheTableUnderItsName(t *testing.T) {
	ends, calls := linkedPair(t), make(chan header, 16)
	go func() {
		for call, err := ends[1].read(); err == nil; call, err = ends[1].read() {
			answer := call.refusal(virt.ErrNoSupport, "")
			if call.is(authList) || call.is(connectOpen) {
				answer = call.reply(statusOK, appendNumbers(nil, 0))
			} else if calls <- call.header; call.Type != typeCall {
				continue
			}
			_ = ends[1].write(answer) // the test may have ended
		}
	}()
	client := virt.NewWithDialer(dialers.NewAlreadyConnected(ends[0].UnixConn))
	must.Do(t, client.Connect())

	numbers := map[string]procedure{}
	for _, named := range procedures {
		for number, name := range named {
			if _, twice := numbers[name]; twice {
				t.Errorf("%s is in the table twice", name)
			}
			numbers[name] = number
		}
	}
	subjects := map[reflect.Type]bool{reflect.TypeFor[virt.Domain](): true, reflect.TypeFor[virt.DomainSnapshot](): true, reflect.TypeFor[virt.DomainCheckpoint](): true}
	for method, value := range reflect.ValueOf(client).Methods() {
		kind := value.Type()
		want, isListed := numbers[method.Name]
		isAboutADomain := strings.HasPrefix(method.Name, "Domain") && kind.NumIn() > 0 && subjects[kind.In(0)]
		if !isListed && !isAboutADomain {
			continue
		}
		delete(numbers, method.Name)
		var arguments []reflect.Value
		for in := range kind.Ins() {
			arguments = append(arguments, reflect.Zero(in))
		}
		value.Call(arguments)
		call := <-calls
		if _, hasEffect := effects[call.Procedure]; !hasEffect || isListed && call.Procedure != want {
			t.Errorf("%s is the procedure %d, and the table has %d", method.Name, call.Procedure, want)
		}
	}
	if len(numbers) > 0 {
		t.Errorf("libvirt has no such procedures: %v", numbers)
	}
}
