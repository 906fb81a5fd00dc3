package main

import (
	"go/ast"
	"go/types"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

// anyOrder begins the comment on a line that reads a map in Go's random order, and whose
// result cannot depend on that. A sum of floats does depend on it.
const anyOrder = "// any order"

func TestDecidingLeavesNothingToChance(t *testing.T) {
	var paths []string
	for _, dir := range pure {
		paths = append(paths, module+dir)
	}
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax}, paths...)
	if err != nil || packages.PrintErrors(loaded) > 0 {
		t.Fatal("cannot load the pure packages:", err)
	}
	for _, p := range loaded {
		for _, file := range p.Syntax {
			excused := map[int]bool{}
			for _, group := range file.Comments {
				if strings.HasPrefix(group.List[0].Text, anyOrder) {
					excused[p.Fset.Position(group.Pos()).Line] = true
				}
			}
			ast.PreorderStack(file, nil, func(node ast.Node, parents []ast.Node) bool {
				at := p.Fset.Position(node.Pos())
				if followsMapOrder(p.TypesInfo, node, parents) && !excused[at.Line] {
					t.Errorf("%s reads a map in random order; use fleet.InOrder or slices.Sorted, or end the line with %q if the order cannot matter", at, anyOrder)
				}
				if name := callee(p.TypesInfo, node); strings.HasPrefix(name, "math/rand") && !strings.Contains(name, ".New") {
					t.Errorf("%s calls %s; use a generator with a given seed", at, name)
				}
				return true
			})
		}
	}
}

func followsMapOrder(info *types.Info, node ast.Node, parents []ast.Node) bool {
	if loop, ok := node.(*ast.RangeStmt); ok {
		_, isMap := info.TypeOf(loop.X).Underlying().(*types.Map)
		return isMap
	}
	listsMap := slices.Contains([]string{"maps.All", "maps.Keys", "maps.Values"}, callee(info, node))
	return listsMap && !strings.HasPrefix(callee(info, parents[len(parents)-1]), "slices.Sorted")
}

// callee is the full name of the function that the node calls, if it is such a call.
func callee(info *types.Info, node ast.Node) string {
	if call, ok := node.(*ast.CallExpr); ok {
		if selector, ok := call.Fun.(*ast.SelectorExpr); ok {
			if function, ok := info.Uses[selector.Sel].(*types.Func); ok {
				return function.FullName()
			}
		}
	}
	return ""
}
